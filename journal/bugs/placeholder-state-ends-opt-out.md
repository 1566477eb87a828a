# A vendor's placeholder ended an opt-out

## How it showed

In an independent test, a VEN reported `NORMAL` with `DATA_QUALITY` `MISSING`. An event then listed 9 of 10 opted-out devices.

## Cause

`VenReports` applied the quality and the `readingType` only to energy and power. The batch adapter had the same kind: it read an absent or null `is_opted_out` as false.

## Fix

An unmeasured value confirms nothing and ends no opt-out. It still counts where it keeps a device out of events: as an opt-out or an error. The batch adapter keeps the last value that the vendor has listed.

## Cost

A vendor that omits a false `is_opted_out` never ends an opt-out.

## Tests

`VtnAdapterTest.neitherConfirmsNorEndsAnOptOutWithAnUnmeasuredState` and `CloudAdapterTest.endsNoOptOutWithoutAValue` failed before the fix.
