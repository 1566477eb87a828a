# Telemetry counted devices as available before they had returned

**Found by** an independent test of the core.

**How it showed.** In a restore window or a cancel's ramp, with 34 of 80 devices still curtailed, `available` was 0.259 MW at a load of 0.166 MW. An emergency for it lowered the load by 0.137 MW.

**Cause.** The earlier fix left out devices by the phase of their event: running, and past its begin. A curtailment outlasts that phase after an end, after a cancel and in a gap.

**Fix.** It asks each device's own command whether it has begun and not ended, by the rule that rounds use to find busy devices. A device that pre-cools or waits for its begin stays available. The cost is one pass over the assigned devices per survey.

**Tests.** `RegionTelemetryTest.countsADeviceAsAvailableOnlyOnceItHasReturned` failed for an end, a cancel and a gap. `countsAPrecoolingDeviceAsAvailableUntilItIsCurtailed` passed before too.
