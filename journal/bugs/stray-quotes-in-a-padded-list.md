# Stray quotes hid a home in a list with spaces, and an ended row refused a valid list

## How it showed

An independent test of the fix for [stray quotes](stray-quotes-with-surplus-separator.md) found both. In a list with `, ` between its values, `"Doe, 1001", 1002, ,` protected only 1002.
The valid row `1001,"DOE,JOHN",,2020-06-30,` refused its whole list once that end had passed.

## Cause

A separator before a space was always taken for punctuation. And the ended row has another reading without an end, in which its date is a note.

## Fix

Such a separator is punctuation only if the header has none. Dropping the rule would refuse `"Doe, John",1004,1003,` wherever an account number equals a home's.
A reading that moves the end counts only if another row has something like a date in the column that receives it, or the list has one row.

Two cases remain. A list whose rows have the spaces, but not its header, keeps the first bug. A shifted date in a column that has no other is taken as the end, and the import names that line as ended.

## Cost

None measured.

## Tests

`StrayQuotesTest` now also writes `, ` and `; `, and `ProtectiveImportTest.acceptsAnEndedRowWhoseOtherReadingPutsItsEndAmongNotes` has both sides. Both failed before the fix.
