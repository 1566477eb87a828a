# A correction had no effect after its device had moved back

**Found by** the deterministic simulation, seeds 1002685 and 1001036 of 533dc300: a result kept the value that an acknowledged correction had replaced.

**Cause.** A correction goes to the present owner. After a move back, that region had owned the interval's start, so it accepted the row. In the first seed, the other region had
[taken the interval over](interval-of-move-unpaid.md). In the second, the device left and returned within the interval, and its curtailed reading was forwarded. The check for that looked only at the lease of the adoption before.

**Fix.** Both corrections are refused with the name of the other region, which accepts them under `--owner-region`. If it does not hold the interval, it refuses, and the present owner accepts the row once it is named.

**Cost.** Up to two more commands for a correction of such an interval.

**What remains.** A correction that names the source at once is accepted. The source would have to ask the destination, so a cell's corrections would depend on another region.
`ReadingForwardingTest.refusesACorrectionAtTheSourceOfAnIntervalThatWasTakenOver` is expected to fail.

**Tests.** `ReadingForwardingTest.refusesACorrectionOfACededIntervalAfterTheDeviceHasReturned` and the two after it.

**Fixed since.** With [ownership periods](../ownership-periods.md), no interval is taken over, so nothing of this remains. The tests were [replaced](../ownership-periods.md#replaced-checks).
