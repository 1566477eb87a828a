# A NEM12 record that was broken over lines refused its file

## How it showed

A comparison with an independent parser on public samples: one of the market operator's test files breaks a record 300 after two of its commas.

## Cause

Each line was one record.

## Fix

A line that starts with no record type continues a record 300, if the break is beside a comma and the record has room for its fields.
A break within a number is still refused, and so is one before a value that equals a record type: joining there could complete a truncated day with the record 400 that follows it. An [attempt to tell the two apart](nem12-value-equals-record-type.md) failed.

## Cost

None measured.

## Tests

`ReadingFormatTest`: `readsANem12RecordThatIsBrokenOverLines` and `readsANem12RecordWithALineBreakAtAnyCommaAndRefusesAnyOther` failed before the fix. `completesNoTruncatedNem12RecordWithTheNextOne` passes before and after.
