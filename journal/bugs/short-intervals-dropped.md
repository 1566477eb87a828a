# Readings of 5 minutes were dropped or mixed, with exit status 0

## How it showed

An independent test of a first season imported 5-minute rows of 42,000 meters, sorted by time, and 36% of the quarter hours were stored as missing. One duplicate row lost its quarter hour.
Two revisions of a NEM12 day gave a sum of both. A correction of one value was dropped without a word.

## Cause

The center summed short values while it streamed them, in groups of 16 MB, and took any value that did not continue the running sum for a gap.
The first fix carried each meter's newest open sum into the next group. It covered files sorted by time, up to 250,000 meters, but no other order, no duplicate and no revision.

## Fix

Invariant: a quarter hour is summed once, from all the values that the file has for it, and each value is part of a sum or is counted and reported.

`ShortValueFile` partitions the short values by meter into a temporary file, and `ShortValueSummer` sums one partition at a time. The streaming sum and its carry are deleted.
Of overlapping values, the highest revision and then quality counts. An equal one is repeated, and a different one of the same rank is a conflict. The values of an incomplete quarter hour are rejected by line, with exit status 1.

Two other designs were rejected unbuilt. A temporary RocksDB would sort for us, but needs a write per value of a file that has 144M. Storing 5-minute values would let two files share a quarter hour, but triples the store and changes its format.

## Cost

Temporary disk of about 20 bytes and the meter's identifier per short value, and up to 17 MB of heap for the partitions' blocks. A file with gaps in its short values now exits with 1.

## Tests

`PremisesMetersTest`: `sumsShortIntervalsInAnyOrderByTheirNewestRevision` counted 25,977 readings instead of 40,000 before the fix, and `namesEachShortIntervalThatDoesNotCount` failed too.
`sumsShortValuesAndReportsIncompleteSumsAsMissing` expected exit status 0 for five dropped values, and now expects 1. The finder's four scripts pass.

A day of 5-minute rows of 500,000 meters, sorted by time, has 144M rows and 5.3 GB. With a heap of 2 GB per node, one center node and one region node, it imported in 166 s in one run on 8 shared cores.
All 48M quarter hours were counted, their total was exact, and so were the series of 200 random meters.
