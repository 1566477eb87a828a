# The measured shed was stale before a begin

**Found by** an independent test of steps and load shaping. It was frozen for 5 minutes of a gap and marked `good`, and any scheduled event made the telemetry `bad` for 3 of every 5 minutes.

**Cause.** A measurement before a begin was valid until that begin, and was renewed every 5 minutes. That is right only for an event that has not affected the load, whose 0 has no age.

**Fix.** Only such an event keeps its measurement, and the telemetry skips it. An event that has resumed measures in every round, and reuses its quote for 2 minutes.

**Tests.** `EventPlanTest.keepsMeasuringBeforeALaterOccurrence` and `RegionShedTest.isNotAgedByAScheduledEvent`.
