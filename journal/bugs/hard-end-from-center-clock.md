# A cancel's hard end came from one center node's clock

**Found by** the deterministic simulation, whose model then skipped the check after any clock step at the center. An independent reading of the checks listed that exception. `hard_end` was late by as much as the clock was ahead.

**Cause.** The center added the ramp to its own time of the cancel. The region starts the ramp in region time.

**Fix.** The region's answer to a cancel carries its hard end, and the center shows that. It replaces the estimate, since a minimum of both would still be early for a clock that is behind. The model's exception is gone.

**Cost.** One field in the answer and in the share.

**Tests.** `CenterEventsTest.takesTheHardEndOfACancelFromTheRegionsIfTheCentersClockIsWrong` and `EventViewsTest`. With the fix reverted, the simulation did not fail in the 290 seeds that we ran:
a center node checks its clock against the regions, so the bug needs a node that has reached none of them.

**A regression.** An independent test of this fix saw `cancel-all` turn an ended event into `cancelled`, because one region's own earlier cancel had set the confirmed hard end. The state now ignores closed shares
(`EventViewsTest.keepsAnEventEndedThatOneRegionHadCancelledBeforeALateCancel`).
