# An overrun of one interval settled the next long row, with its rebound

**Found by** an independent test of [overruns](../overruns.md). Homes with rows of 12 intervals stayed curtailed 6 s past the window, shed 56 Wh, and were paid 11 instead of 49.

**Cause.** The window was extended by the overrun, and then rounded outward to the device's rows, as the event's own window is.

**Fix.** A row after the window is settled only if the overrun covers half of it, which is the rule for an interval. Its shares do not change, so events that share the row still sum to at most one.

**Cost.** An overrun of less than half a row is unpaid.

**Test.** `LongRowTest.settlesARowAfterTheWindowOnlyIfAnOverrunCoversHalfOfIt` failed before the fix.
