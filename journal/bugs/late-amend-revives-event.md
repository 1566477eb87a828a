# A late amend revived an event after its hard end

**Found by** an independent test of the core, on real processes.

**Symptom.** A cell was paused or killed across an event's end while an extension was pending. In 4 of 6 trials the amend was acknowledged
after the cell's return, and devices that had returned to normal were curtailed again.

**Cause.** `EventLifecycle.deliverSpec` tested the event's phase. The phase changes only with the leader's next time advance, and the
center's delivery usually overtook that entry.

**Fix.** From format version 4 on, an amend applies only if its entry's time is before the event's end, and before the finish of an event whose
renewals are suspended. Rounds already tested the time. `Eligibility` had the same mistake for an event past its end, and tests the time too.

**Cost.** None.

**Test.** `EventLifecycleTest.ignoresAnAmendThatOvertakesTheTimeAdvanceAfterTheEnd`.
