# A moved feeder hid the shed of its former region

**Found by** an independent test of dispatch.

**How it showed.** After the devices of one event had moved away, the region's and the fleet's `shed` were `bad` until that event ended, and it kept the alarm `shed_unknown`.

**Cause.** The devices stayed in the treated arm, as devices that do not report.

**Fix.** A device that the region no longer owns is in neither arm of a live measurement. If it is offline, its shed until its lease ends is not counted. Results are unchanged.

**Test.** `RegionTelemetryTest.measuresTheShedAfterTheFeederOfOneEventHasMovedAway`.
