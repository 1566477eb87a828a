# A polled request for telemetry stopped, was dropped, or outlasted its deletion

**Found by** a review of the fixes.

**How it showed.** The reports stopped after 200 further events. An event of 0 kW got none. After the server had deleted the event, they went on.

**Cause.** Sealing, the first poll and the check for a deletion all asked whether the OpenADR event had an unfinished dispatch.

**Fix.** All three now also ask whether it requests telemetry. That holds until 3 hours after its last interval, or until its deletion if it has none.

**Cost.** One request per poll for each such event that the server's list omits.

**Test.** `StandingEventTest.reportsTelemetryForAnEventOfZeroAfterManyOthersAndUntilItsDeletion`.
