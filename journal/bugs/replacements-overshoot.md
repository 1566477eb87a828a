# Replacements took the shed to 135-142% of its target

**Found by** an independent test of dispatch, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| An import released 104 of 150 devices, and the next round added 156 | The forecast took departures for a rate, and continued it for half a round | Departures are replaced, and not extrapolated |
| 40% of the homes went offline after confirming a scheduled curtailment, and 213 of 150 began | Before the begin, a silent device counted as nothing, although it begins by its own clock | It counts as a command in flight. One that has not confirmed is released by the round that replaces it |

**Cost.** A continuing wave of opt-outs is replaced up to one round after it, instead of half a round.

**Tests.** `TargetHoldTest.replacesDevicesThatLeaveTogetherOnce`, `keepsCountingDevicesThatConfirmAScheduledBeginAndFallSilent` and
`releasesTheSilentDevicesThatItReplacesBeforeAScheduledBegin`.
