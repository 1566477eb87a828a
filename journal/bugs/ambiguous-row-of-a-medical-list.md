# A row with two readings lost a home, or refused its medical list

## How it showed

Independent tests of two earlier fixes ([1](stray-quotes-with-surplus-separator.md), [2](stray-quotes-in-a-padded-list.md)) left both. Under `Name,home_id,Account`, the row `"Doe, 1001", 1002, ` protected only 1002.
The valid row `1001,"DOE,JOHN",,2020-06-30,` refused its list once that end had passed.

## Cause

Another reading of a row refused the whole list. That is so costly that each fix added a guess to excuse ordinary rows, such as "a separator before a space is punctuation", and each guess hid a real home.

## Fix

Invariant: a row with several readings protects every home that it may name, or stops the import and names a line.

The guess about spaces and the refusal are deleted. Each valid other reading that protects more becomes a further exemption with a fixed reason, and the report lists its line in `ambiguous_lines`.
A value may name a home if that is enrolled, or if it has the format of the list's identifiers (`CandidateIdFilter`).

| Option | Why not |
|---|---|
| Take the padding from the rows as well as the header | `"Doe, 1001",1002,` still loses 1001 |
| Refuse whatever the spaces | One `"Doe, John"` beside an account that equals a home's number would leave a whole list unprotected |
| Exempt every value that a reading has in the column | Each `"Doe, John"` would exempt the home `John`, or its account number |
| Add a reading with any later end | Each row with a quoted name, an empty phone number and an empty note would lose its end |

## Cost

An ended row with a quoted separator, an empty value before its end and an empty last value now exempts its home without an end. So does an account number that equals an enrolled home's, after a quoted name. Both are listed, also by a dry run. A [later fix](guessed-reading-of-an-ordinary-row.md) narrowed both.

Two readings remain unprotected, because ordinary rows have exactly their shape. Each needs stray quotes and a surplus separator that no other row has.
One is a home that is not enrolled, outside the quotes, if the next column has the same format: the first import after its enrollment protects it. The other is a future date that moves into an empty `until`: the first import after that date protects the home again.

## Tests

`StrayQuotesTest` now pads each separator of each line independently, requires a line in each refusal, and has lists of homes that are not enrolled. Two of its four properties failed before the fix.
`ProtectiveImportTest`: `protectsAnEnrolledHomeThatARowNamesWithoutItsQuotes` replaces two tests that expected a refusal, and `acceptsAnEndedRowWithAQuotedNameAndEmptyValues` is no longer expected to fail. The two remaining readings have tests that are.
