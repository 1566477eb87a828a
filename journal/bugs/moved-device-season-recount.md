# A moved device's events could not be counted again

**Found by** a review of the fix for [season starts](season-start-and-counts.md), and an independent test of that fix.

**Symptom.** A moved device kept a count of 2 when a corrected season start left only one of its events in the season. One that changed to a program with a
later start, and back, went from 1 to 0, and so could exceed its limit.

**Cause.** A transfer record had a count, but no dates.

**Fix.** It has the begin of each of the device's last 64 events, with a 32-bit hash of the event's identifier, so that an event which spans the move counts once.
The destination keeps them, and counts them with its own. A record whose dates do not explain its count, as after a move by 0.2.0, has none, and the earlier rule applies.

**Cost.** 8 bytes per event in each transfer record, and a pass over the region's events per move.

**Test.** `ProgramUsageTest.recountsTheEventsOfAMovedDeviceAfterACorrectedSeasonStart` and `keepsTheCountOfAMovedDeviceThroughAProgramWithALaterSeasonStart`.
The property test now also requires that no count is below the events that the device really began in the season.
