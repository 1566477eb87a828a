# A correction in a moved device's new region left the paid value unchanged

**Found by** an independent test of [handovers](files-miss-forwarded-readings.md). The correction was acknowledged, and the former region still paid 31 Wh for 1, or 60 Wh for 30.

**Cause.** The new region took a local upload as proof that it had forwarded nothing, although an earlier import of that interval had gone to the former region.
It also checked only within the handover's lease. A move that 0.2.0 made, or that precedes a rebuild, has no handover, but its curtailed readings are forwarded.

**Fix.** Within the lease, a correction of a local value must name the new region, and the refusal names the former one first. Without a handover, the check covers the longest lease, and
a local upload with a status passes. The cost is a second command for a correction of such an interval.

**Rejected, by reasoning.** A local copy of each forwarded row would make a repeated import skip a former region that was restored, and would displace the reading of a device that has moved back.

**What remains.** A correction that names the new region against that advice is accepted if it holds a value. After a move that 0.2.0 made, readings without a status stay in the new region, unpaid as in 0.2.0:
no record tells when the device confirmed its release.

**Tests.** `ReadingForwardingTest.refusesACorrectionThatWouldMissAForwardedImport` and the three tests after it.
