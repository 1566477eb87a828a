# An amend in a gap ended all later steps

**Found by** an independent test of steps and load shaping. After a controlled return and any amend, the next occurrence curtailed 0 of 20 devices, with `active` and no shortfall.

**Cause.** The amend moved the paused event back to restoring, and kept the finish time of the whole event. Only a paused event resumes.

**Fix.** A paused event stays paused. A restoring one pauses at its hard end, whatever finish time is stored, which also frees an event that an earlier release left so.

**Tests.** `EventStepsTest.resumesAfterAnAmendThatFollowsAnEarlyReturn` and `AmendedEventPropertyTest`.
