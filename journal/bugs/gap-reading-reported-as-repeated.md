# A reading for a missing interval was reported as repeated

## How it showed

An independent test of the fix for [rows without effect](premises-row-counted-without-effect.md) found that a CSV reading for an interval that a CMEP file had flagged as missing was "repeated", with exit status 0, while the interval stayed missing.

## Cause

Since that fix, a missing value ranks by its file's revision, and so outranks every value without a revision. Every outranked value was reported as repeated.

## Fix

A value without a revision that an imported withdrawal hides, in any channel of its register, is a conflict. The report names its line and `readings correct`. The ranks stay: otherwise a second import of an old file would restore a withdrawn value.

## Cost

Such a gap needs a correction or a higher revision, while release 44df8a5a filled it by an import. A value with a lower revision, such as 1 against a time stamp, is still reported as repeated.

## Tests

`PremisesMetersTest.reportsAReadingWithoutARevisionThatAWithdrawalOutranks`.
