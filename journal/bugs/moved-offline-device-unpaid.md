# What a device shed after it was moved offline was paid to nobody

**Found by** an independent test of payments: in its random runs, 15 of 3,195 curtailed intervals counted for no event because of a move.

**Cause.** A reading belonged to the owner at the start of its interval. An offline device obeys its former region for the rest of its lease, and in its new region no event had commanded it.

**Fix.** `ReadingOwnership` assigns a reading of the first 15 minutes to the former region if it reports curtailed seconds, or has no status while the move ended a curtailment, unless the new
region selected the device before the interval's end. The reading is forwarded with a marker in place of its sequence number, and each region credits by the marked time. A correction follows it with `--owner-region`.

| Option | Verdict |
|---|---|
| Move the boundary to the lease's end for every curtailed device | The new region could not pay an online device for 15 minutes |
| Let the former region credit each curtailed reading that it holds | Lagging nodes of 0.2.0 stored such readings twice |
| A marker without a time | Circulates when a device returns within one lease |
| A marker with the time before the adoption | Chosen. Each hop moves it back, so forwarding ends |

**Cost.** An online device without a status, if its move ends a curtailment, counts in its former region for 15 minutes more, with its rebound, as any released device does.
Readings that 0.2.0 has stored carry no marker, so their shed stays unpaid.

Seeds 1 to 3 of the random payments had 2,661 curtailed intervals, 491 of them of moved devices. None within its event was uncredited; 76 lay after the end of the event that a device still obeyed, and are not paid.

**What remains.** A run of seed 4 for 40 s failed on one of 217 intervals: the new region curtailed a device for 5 s of the interval in which it had moved. That reading belongs to the former region, by its start.
That was [fixed later](interval-of-move-unpaid.md), and so was the [cost for online devices](former-region-counts-returned-device.md).

**Tests.** `ResultParticipantsTest.creditsADeviceThatStaysCurtailedAfterItWasMovedOffline`, two tests of `ReadingForwardingTest`, and the [random payments](../../docs/internals/testing.md#black-box-test).
The simulation's check that the owner has each reading now takes the owner at the marked time.

## The fix paid an interval twice, and let a correction miss its reading

**Found by** an independent test of this fix. After an import of a forwarded reading, both regions credited the interval, for 5 of 5 devices. A correction without `--owner-region` was acknowledged, and changed no payment.

**Cause.** Files bypass the routing of uploads, and the new region keeps no record of what it has forwarded.

**Fix.** `MovedReadings` tells from the control log which intervals may have been forwarded. The new region credits none of them, whichever path stored a value there. It had not selected the device, so no commanded shed is lost.
It refuses a correction of such an interval, naming the former region, unless the upload stayed or the request names the region. Forwarding corrections would need their request identifiers in the outbox and at each hop, and was not built.

**What remains.** If such a device never uploads, an import of its readings stays in the new region, and that shed is unpaid, as in 0.2.0. That was [fixed later](files-miss-forwarded-readings.md).

**Tests.** `ResultParticipantsTest.creditsNoIntervalBetweenAnAdoptionAndTheFirstSelection` and `ReadingForwardingTest.refusesACorrectionThatWouldMissAForwardedReading`.
