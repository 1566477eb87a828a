# A standing OpenADR event's shed from "now" was accepted and shed nothing

**Found by** an independent test of standing events.

**How it showed.** A polled event of 0 kW with report descriptors and the start `0001-01-01` was amended to a shed, which was too short or absent. The second such dispatch of a served event got 200 and no event.

**Cause.** "Now" stayed the time of the first stored revision. Since [requests for telemetry are stored](polled-telemetry-request-lost.md), that was the revision of 0 kW.

**Fix.** A polled event's first shed sets the time anew, and so does a shed that amends an event of 0 and would lie wholly in the past. Other changed sheds in the past of an ended event are refused, since a late correction must not shed again.

**Cost.** A correction of such an event's intervals after its end gets 400.

**Tests.** `StandingEventTest`: `shedsFromTheAmendmentOfAPolledEventOfZero` and `refusesAnotherShedFromNowUnlessItAmendsAnEventOfZero`.
