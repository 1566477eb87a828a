# A new priority cut the shed under a program's rest

**Found by** an independent test of the connectors.

**How it showed.** With a rest of 12 h, a new priority took an event from 110 heaters to 81.

**Cause.** The replacement was a new event for program limits, so the devices that it had just released were resting. The season count rose
again, and the duration limit restarted.

**Fix.** From entry version 4 on, `ContinuedEvents` finds the running events that an event replaced without a break. Their devices need no rest,
are not counted again and keep their duration limit. A run after a gap and a postponed event still count as new. Amending the priority in
place was the alternative, but it would not cover new targets, and the documents promise a new identifier.

**Cost.** A recount for a new season start still counts both events, which errs toward fewer curtailments.

**Test.** `ProgramLimitTest.countsAReplacementWithoutABreakAsTheSameEvent`.
