# An ambiguous row of a medical list was guessed, and could lose its home or exempt another

## How it showed

Two fixes ([1](ambiguous-row-of-a-medical-list.md), [2](guessed-reading-of-an-ordinary-row.md)) left three tests that were expected to fail, and exemptions of homes that nobody had listed.

## Cause

A row with two readings got a second, guessed exemption. A wrong guess was costly in both directions, so each fix added evidence to weigh.

## Fix

The guessed exemptions and `CandidateIdFilter` are deleted. `AmbiguousRowCheck` refuses the row by its line number if its other reading protects more.
The earlier objection to a refusal was that a correct list had no remedy. It now has one: `exact_quotes: true` in the source's mapping.

Refusing every row with two readings was rejected: `"Doe, John",4711,1003,` is in most exports. So the other identifier must be enrolled or have the list's format, and a column that several rows quote counts as quoted by its source.

## Cost

A list in which one row alone quotes a separator, next to an account of the homes' width, is refused until the mapping says so.
One case is read as quoted, since ordinary lists have exactly its shape: the stray quotes are in a column that other rows quote too, the row has a surplus separator, the hidden home is not enrolled, and the next column has the homes' format. The first import after that home's enrollment is refused. The same holds for a future date that such quotes move into the end, until that date has passed.

## Tests

`StrayQuotesTest` passes unchanged. `OrdinaryListTest` now allows one refusal: the only row of a list, if its ZIP code has the width of a home. The three expected failures are cases of `ProtectiveImportTest.refusesALineThatMayHideAHome`.
