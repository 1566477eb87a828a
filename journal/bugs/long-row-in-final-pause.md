# A long row in a final pause was settled with its rebound

## How it showed

An event was postponed after its start, and then cancelled. A device confirmed the postponement a minute late, and had one row for the whole pause. Its shed was 20 Wh instead of 120.

## Cause

A row was in a pause only between two occurrences. This event has one, so its manifest listed none.

## Fix

In method version 6, a manifest also lists a single occurrence that ends before the window does, and a pause reaches to the window's end.
Occurrences select baseline days only if they start on several dates, so a single one changes no baseline.

## Test

`OverrunPaymentTest.settlesNoLongRowInABrieflyMissedPostponementThatACancelEnds` was expected to fail.
