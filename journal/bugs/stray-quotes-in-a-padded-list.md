# Stray quotes hid a home in a list with spaces

## How it showed

An independent test of the fix for [stray quotes](stray-quotes-with-surplus-separator.md) found both. In a list with `, ` between its values, `"Doe, 1001", 1002, ,` protected only 1002.
The valid row `1001,"DOE,JOHN",,2020-06-30,` refused its whole list once that end had passed.

## Cause

A separator before a space was always taken for punctuation. And the ended row has another reading without an end, in which its date is a note.

## Fix

Such a separator is punctuation only if the header has none outside its quotes. Dropping the rule would refuse `"Doe, John",1004,1003,` wherever an account number equals a home's.
We first counted quoted spaces too, and a test of the fix found that the header `"Name (Last, First)"` then refused a valid list. A list whose rows have the spaces, but not its header, keeps the bug.

**The ended row still refuses its list.** We accepted it if no other row had a date in the column to which its end would move. That test then showed `1006,"Doe,Ventilator",,2020-06-30,` skipped as ended, under a column `Certified` that was otherwise empty.
The two rows have one shape, and a refusal that names the line is the safer error, so we undid it.

## Cost

None measured.

## Tests

`StrayQuotesTest` now also writes `, ` and `; `, and failed before the fix, as did `ProtectiveImportTest.takesAQuotedCommaOfTheHeaderForPunctuation`. `acceptsAnEndedRowWithAQuotedNameAndEmptyValues` was expected to fail.

This rule was [replaced](ambiguous-row-of-a-medical-list.md).
