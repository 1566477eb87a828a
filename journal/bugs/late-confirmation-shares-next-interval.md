# A displaced event gets a share of an interval that its device spent under another

## How it showed

In a run of 4M devices on a saturated machine, an emergency displaced other events in the last seconds of an interval. Where a confirmation arrived after the boundary, the former event got 2 to 3% of the next interval. `history check` reported 12,686 violations of P7.

## Cause

The product is wrong, and the checker is right. This was decided by reading both, and from the two devices whose records that run's report describes.

A curtailment period is the time in which a device *may* be curtailed, and ends when the next command's confirmation is logged. `DeviceTimeline` takes it for the time in which the device *was* curtailed, and lets the older period count where two overlap.
The checker uses the device's own log, by which it had switched before the boundary. The shares still sum to one, so no reading counts twice.

## Fix

Each reading has the index of the command that its device had at the interval's end. In method version 6, `AppliedCommands` ends a period at the first such end where the device had another event's newer command. That holds for device rows, premises rows and market members.
Both events read the same intervals, so their shares still sum to one. A page's statuses are loaded only for an interval at whose end two events' periods overlap. The shares are part of each row, so an audit needs no new rule.

| Option | Why not |
|---|---|
| End the period at the displacing command | An offline device goes on obeying the former event |
| Log the device's own time with its confirmation | Confirmations are logged as sets of devices, and a device's clock is not trusted |
| End a period at any later command, also a release | A device that has its release stays curtailed until its own return in the restore window |

## Cost

The interval of the switch is still divided by the log, so the former event keeps the seconds until the confirmation or that interval's end. A reading without a status proves nothing.
A premises result uses the statuses that have arrived by its version, and a later one alone does not restate it. The run of 4M devices was not repeated.

## Tests

`LateConfirmationTest` has the same history under both method versions. Under version 5, the former event gets 10% of the next interval.
