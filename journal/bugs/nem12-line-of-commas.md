# A NEM12 line of only commas shifted a record's update time

## How it showed

An independent test of the fix for [broken records](nem12-record-over-lines.md) broke a record 300 on both sides of its empty reason fields. The revised day was "48 repeated", with exit status 0.

## Cause

The reader skipped lines without a value also while it joined a record. The later fields moved, the update time was empty, and so the revision was 0.

## Fix

Only the search for the next record skips such lines. Within a record, their commas count.

## Cost

None measured.

## Tests

`ReadingFormatTest.keepsTheFieldsOfANem12LineOfOnlyCommas` tries every combination of breaks in a record's last fields, and failed before the fix.
