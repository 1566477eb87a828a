# A wrapped NEM12 record is refused if a line starts with a value such as 200

## How it showed

An independent test of meter files broke a record 300 in Wh before the value 200. The file was refused with "field 51, '', is not a quality flag".

## Cause

The [join of lines](nem12-record-over-lines.md) takes every line that starts with a record type for a record, so that a record 400 cannot complete a truncated day.

## The fix that was reverted

700c5f55 took such a line for a record only if it also had that type's fields, such as a suffix for 200 or a date for 300. An independent test of that change found two regressions:

- A malformed record then read as values. After a day of 45 values, `400,1,96,A,,` stored 400, 1 and 96 kWh with exit status 0.
- A short record of an ignored channel was joined with record 900, so the file was refused as truncated.

The fields cannot tell a malformed record from values, and a wrong value is worse than a refusal.

## Cost

The bug stays open. Remove the line break to import such a file.

## Tests

`ReadingFormatTest.readsANem12LineThatStartsWithAValueEqualToARecordType` is expected to fail.
`refusesANem12RecordThatLacksAnyNumberOfValues` and `readsRecord900AfterAShortRecordOfAnIgnoredNem12Channel` have the regressions.
