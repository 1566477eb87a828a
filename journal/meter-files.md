# Meter files

## Problem

`readings import` took only whole Wh on the cluster's own grid, at most 45 days old, which no meter system exports. It also said
"Stored 2 of 2" for rows that lost to an earlier value. The choices below were made by reasoning and checked by tests; none is a matter of speed.

## What a row does

The region compares each batch with its store before it appends, and reports rows as counted, repeated, conflicted or impossible.

- **Comparing when the entry is applied** would be exact, but reads the disk on every replica's apply thread. With the comparison before, an
  upload that commits in between can win over a row that was reported as counted. The stored reading then has the conflict flag.
- **Repeated rows are not appended.** A file has no curtailed seconds, so an equal energy used to flag a conflict on every curtailed interval.
- **Impossible rows are not stored.** Stored like an upload, a file in the wrong unit would occupy its intervals, and disqualify its meters.
  Refusing the file would let one spike in a month of data block all of it. A correction is small and deliberate, so it is refused.
- **Two rows for one interval conflict.** Summing them as channels would double a file that was concatenated twice.

## Longer intervals

Splitting at the center alone was the first design. A device that had uploaded 100, 150 and 200 Wh would then conflict with the utility's
equal 450 Wh, and filling one gap with a third would change the sum. The region therefore compares whole rows, and gives missing intervals the remainder.
Rows over an hour are refused, since an even split moves an event's shed out of its window. Rows [now stay whole](long-rows.md).

## The repeated hour

"The first occurrence is daylight time" misreads a newest-first file, and one that lacks the first hour. A row must instead adjoin its device's previous row.
That alone is ambiguous for 30-minute rows, where one occurrence adjoins on each side, so the direction of the step before decides.

## Fractions

Carrying the rounding error from row to row loses no energy, but makes a value depend on where its file starts, so overlapping exports would conflict.
Each row is rounded half to even.

## Late corrections

Readings that a published result keeps can be corrected at any age. That alone left a 90-day-old file refused for its other rows,
so the default retention went from 45 to 100 days, which multiplies the full store by 2.2.
