# Long rows stay whole

## Problem

An imported row of 15 to 60 minutes was stored in even parts. An event that started or ended within it verified 240 of 451 Wh, and the stored
values depended on whether the device's own readings had arrived before the file.

## Invariant

1. A row is one reading: one energy, one share per event, one period, and one line in a proof.
2. Which values count is a function of the set of stored series. A row counts unless a finer series of at least its quality covers it completely.
3. The answer for an interval does not depend on the range of the query.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Storage | Each interval repeats the whole energy, with a marker for length and phase. Chunks, segments, the change index and retention stay as they are, and a repetition takes one byte before compression | A store per grid: one more set of segments, snapshots and pins. The energy in the first interval only: every read must look back an hour |
| A row that extends beyond a query | A second read with an hour's margin | Judging the visible part: two overlapping reads of one result could disagree, and its audit would fail |
| Which part of a row an event gets | All of it, so the window is rounded outward to the device's grid | The part within the window, which is the even split. The event's coarsest grid for all devices: one hourly device would charge everyone's rebound |
| The baseline before the window | Every result reads the hour before its ramp-in | Only devices with long rows: a single imported device would have no control there |
| Finer values within a row that counts | Ignored until complete | Giving the rest of the row to the gaps: a reading of no fixed length, which changes with each upload |
| A finer correction within such a row | Refused | Stored without an effect, and reported as counted |

The verifier's arrays are still on the cluster's grid, and a row enters them with its mean power. For the treated device that cancels, because all
positions of a row have one share and period. For a baseline day or a control it does not: a device on a finer grid is compared with a load that is flat
within the row. Strata by grid would remove that for controls, and are not built. We did not measure this error, or the cost of the additional hour, which is
11 more intervals beside the 38 of a 10-minute event.

## Why no rule finds the window's part

An hourly row of 3,000 Wh against a baseline of 3,600 is a shed of 600 Wh within a 16-minute window, or a shed of 960 and a rebound of 360 after it. The readings and the log are equal, so no function of them is right for both.
The even split, which was built, is wrong for both. Only finer readings decide, and they replace the row once they cover it.

## What failed

- Two rows of one file that crossed at a partition boundary were both reported as conflicts, because the check after the import took the first for a new row.
- The compaction drops a value that equals the interval's first one. A row's copy would have been taken for a resent reading, so rows are exempt.

## Checks

`OverlappingGridsTest` imports three grids in all 120 orders, across a partition boundary, and reads each minute alone too. `LongRowTest` replaces the
expected failure `SplitRowTest`. In `MovedPaymentsTest`, three devices have rows of 5, 15 and 30 minutes that replace all, one or none of their readings.
Two cases of `ReadingsCommandTest` asserted the split, and now assert the whole row.
