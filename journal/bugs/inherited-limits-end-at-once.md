# Devices with an inherited duration limit all ended in one second

**Found by** an independent test of dispatch, on real processes.

**Symptom.** 69 of an emergency's 100 devices came from another event, and ended in the same second at that event's limit.

**Cause.** `EventIndex` computed each device's replacement time from the event's own start, and the state machine its limit from the earlier event's.

**Fix.** The index reads the limits from the state machine, and again when a start is brought forward. If less than a quarter of the limit remains,
the replacements spread over the remainder.

That alone left 18 devices in one round of the original test, whose limit of 160 s has only four rounds in its last quarter. Another 13 were due after
the last round, and ended unreplaced. So an inherited limit gets at least 10 rounds, and the window ends one round before the limit.

**Cost.** 4 more bytes per candidate of a running event on each node.

**Test.** `TargetHoldTest.replacesDevicesAheadOfTheDurationLimitThatTheyInherited`.
