# Stray quotes and a surplus separator hid a home of a medical list

## How it showed

A review of the known limits found it. Under the header `Name,home_id,Account`, the row `"Doe,H1",A1,` exempts the home `A1`, and `H1` can be curtailed. `StrayQuotesTest` left such rows out.

## Cause

Joined cells were detected only by a row that lacks values, and a surplus separator supplies the missing one. The earlier verdict, that this is undecidable, holds only for the row alone: `"Doe, J",H1,` is an ordinary row.

## Fix

Two other sources decide it. If another row has more separators at its end, the row counts as short, and is refused as before. Otherwise the import tries each other reading of the row, and refuses the file if a valid one
protects an enrolled home or device that the row does not, or whose end has passed in the row. Refusing every ambiguous row whose home is not enrolled was rejected: most homes of a medical list are not, and many lists write `SMITH,JOHN`.

The property test found two more cases in turn. A stray quote can extend a value that is rightly quoted, so a reading must also keep a part of the cell joined. And one stray quote can end a value of several lines early,
which makes two rows of one; an unpaired quote after a short row is now refused.

The first fix refused any other reading with a later end. An independent test of it found that this refuses the ordinary `H2,"Doe, John",,2091-06-30,`. So a separator before a space is now punctuation,
and only an end that has passed counts; a future date of another column that is shifted into `until` is not detected.

What else remains needs all of these: stray quotes, a surplus separator in that row alone or in a list of one row, and a home that is not enrolled yet. The import then names the line as not enrolled, unless the wrong value is an enrolled home's.

## Cost

A list whose rows end in different numbers of separators is refused if a shorter one has a quoted separator and an empty last value. The message names the line and the remedy.

## Tests

`StrayQuotesTest.doesSoIfEveryRowHasASurplusSeparator` and `doesSoForEnrolledHomesIfOnlySomeRowsHaveOne` failed before the fix, and passed 1,000 lists each after it.
`ProtectiveImportTest.acceptsAQuotedSeparatorUnlessItsOtherReadingNamesAnEnrolledHome`.
