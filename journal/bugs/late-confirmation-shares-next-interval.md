# A displaced event gets a share of an interval that its device spent under another

## How it showed

In a run of 4M devices on a saturated machine, an emergency displaced other events in the last seconds of an interval. Where a confirmation arrived after the boundary, the former event got 2 to 3% of the next interval. `history check` reported 12,686 violations of P7.

## Cause

The product is wrong, and the checker is right. This was decided by reading both, and from the two devices whose records that run's report describes.

A curtailment period is the time in which a device *may* be curtailed, and ends when the next command's confirmation is logged. `DeviceTimeline` takes it for the time in which the device *was* curtailed, and lets the older period count where two overlap.
The checker uses the device's own log, by which it had switched before the boundary. The shares still sum to one, so no reading counts twice.

## Not fixed

The product has the evidence: each reading has the device's applied sequence number at its end. Left to try: end a period at the first boundary whose reading has a later command's number.
`IntervalOwnership` divides intervals before any reading is read, and the results of both events must change together. So that needs a new `method_version`.
