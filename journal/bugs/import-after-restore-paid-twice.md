# An import after a restore was credited by both regions of a moved device

**Found by** an independent test of [handovers](files-miss-forwarded-readings.md).

**Cause.** The backup held an open lease of the former region, and lacked the device's confirmation and its selection in the new one. The restored cell therefore forwarded imported rows
for which its lost result had paid. The former region paid 30 Wh more, for 5 of 5 devices.

**Fix.** A reading without a status stays in the new region if a log gap lies between the adoption and the interval's end. So does one with curtailed seconds, which a device may resend, if a lost result covers its interval. The cost: if the device was in fact offline, that shed is unpaid.

**Tests.** `ReadingForwardingTest.forwardsNoImportedRowAfterALogGap` and `forwardsNoCurtailedReadingThatALostResultCovers`.
