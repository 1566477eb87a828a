# A cancel with a ramp dropped a pending amend

**Found by** an independent check of request histories.

**Symptom.** A region was cut off while the end was brought forward and the event then cancelled over 600 s. Both requests were
acknowledged, and 11 and 12 of 16 devices stayed curtailed for up to 459 s after the stated hard end.

**Cause.** The center delivers only the newest revision, and `EventLifecycle.cancelEvent` took only the ramp and revision from it.

**Fix.** From format version 4 on, a cancel brings its earlier end and restore window along, and the ramp is cut at that hard end. The cut
also applies after a delivered amend, because an offline device may get only the ramp. Delivering the amend first would not have been enough
for the same reason. An overtaken extension is not adopted, since no device has it.

**Cost.** Such a ramp is shorter than requested.

**Test.** `EventLifecycleTest.endsARampAtTheHardEndOfAnAmendThatTheCancelHasOvertaken`.
