# The interval of a move was unpaid if its reading reached the former region, or after two moves

**Found by** a review of the [takeover](interval-of-move-unpaid.md), and by the deterministic simulation: seed 1000170 of 091f13dc reported a version that lacks an acknowledged reading.

**Cause.** Readings travelled only to earlier owners. The source of a move stored the reading of a ceded interval, from an import or from a device that had moved back, and credited nothing.
Also, a region that had adopted the device within the interval always claimed it, although it can never pay for it.

**Fix.** The source keeps the reading, and commits a copy to its outbox before it acknowledges. The destination stores the copy only if it has taken the interval over. A forwarded reading is never copied, so nothing circulates.
The control logs alone still decide who pays, so a copy cannot be paid twice. A region that passes a device on now hands over its own source's claim, instead of claiming the interval of the adoption.

| Option | Verdict, by reasoning |
|---|---|
| Move the reading instead of copying it | A correction or a backup at the source would miss it during a partition |
| Copy forwarded readings too | Every ordinary move would send its interval back and forth |
| Let the second of three owners pay | The last owner forwards to the first one, which does not know the second one's selection |
| End the source's claim at a confirmed release | The log has no time of each confirmation. The home is paid for the interval, though by the former event. |
| Refuse a correction of a ceded interval that names the source | It would also refuse those that no destination has taken over, which no region could then correct |

**Cost.** One more log entry for a batch that has such a reading.

**What remains.** The interval is unpaid if only the second of its three owners curtails, or if its reading arrives after the device has returned through a third region.

**Tests.** `ReadingForwardingTest.forwardsAnImportAtTheSourceOfAnIntervalThatWasTakenOver` and the two after it, and `ResultParticipantsTest.creditsAnIntervalWithTwoMovesInWhichOnlyTheLastRegionCurtails`, fail without the fix.
The expected failure for a move back could never have passed: its readings had no status, so three more were rightly forwarded. It now sends a status, and keeps its assertion.
`creditsAnIntervalWithTwoMovesInWhichOnlyTheSecondRegionCurtails` and `forwardsAnIntervalThatWasTakenOverAfterAReturnThroughAThirdRegion` are expected to fail.

**Fixed since.** With [ownership periods](../ownership-periods.md), no interval is taken over, so nothing of this remains. The tests were [replaced](../ownership-periods.md#replaced-checks).
