# A wrapped NEM12 record was refused if a line started with a value such as 200

## How it showed

An independent test of meter files broke a record 300 in Wh before the value 200. The file was refused with "field 51, '', is not a quality flag".

## Cause

The [join of lines](nem12-record-over-lines.md) took every line that starts with a record type for a record, so that a record 400 could not complete a truncated day.

## Fix

While the day lacks values, a line is a record only if it also has that type's fields, such as a suffix for 200 or a date for 300.

## Cost

Two lines remain ambiguous, and refuse the file if the record has no update time: its last three values if they read as a record 400, and a last value of 500.

## Tests

`ReadingFormatTest.readsANem12LineThatStartsWithAValueEqualToARecordType` tries each type at each position. `refusesANem12RecordThatLacksAnyNumberOfValues` checks that no record completes a truncated one.
