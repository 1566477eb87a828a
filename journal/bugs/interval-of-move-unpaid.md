# No event credited the interval of a move in which the new region curtailed

**Found by** the [random payments](../../docs/internals/testing.md#black-box-test), seed 4 for 40 s: one of 217 curtailed intervals.

**Cause.** The reading belonged to the owner at the interval's start, where no event had the device.

**Fix.** At the release, the source records when its events can still pay for the device. The transfer record carries that claim, so both regions decide from the same two times.
An unclaimed interval is ceded: the source never pays for it, and the destination keeps the reading if it selects the device within the interval. A region that adopted the device
in the same interval always claims it, so only the first and the last owner of an interval can pay.

| Option | Verdict, by reasoning |
|---|---|
| Date the move at the start of its interval | Restores compare that time with the backup's, and would erase an earlier period of ownership |
| Let the destination keep the reading whenever it selects | The source can hold it too, from an import or a device that falls back to its bootstrap nodes |
| Derive the source's claim from its events at verification | A later amend would make the two regions disagree |

An independent test of this fix found that the claim also covered the lead and the restore window, which no result pays: 0 Wh for 49, for 6 of 6 devices. It now covers the window only
(`ReadingForwardingTest.keepsTheIntervalOfAMoveThatLiesOutsideTheWindowOfTheSource`).

**What remains.** A ceded interval was unpaid if its reading arrived at the source, or after two moves within it; [a later fix](ceded-reading-stays-at-source.md) covers most of that. If the source claims the interval, its event pays for the whole of it, also for what the destination commanded.
A correction that names the source for an interval that the destination has taken over has no effect.

**Tests.** `ResultParticipantsTest.creditsTheIntervalOfAMoveInWhichOnlyTheNewRegionCurtails`, the tests after it, and `ReadingForwardingTest.keepsAndCorrectsTheIntervalOfAMoveInWhichTheNewRegionSelectsTheDevice`.
`creditsTheIntervalOfAMoveToTheNewRegionWhileTheFormerEventRuns` is the expected failure for the source's claim.
