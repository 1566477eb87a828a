# An amend that repeated the start needed a confirmation

**Found by** an independent test of dispatch, by reading.

**Symptom.** An amend that sent a running event's unchanged `start` was refused without `confirm`, once that start was over 5 minutes ago.

**Cause.** The guard against a start in the wrong time zone ran on every `start`, although the state machine ignores an unchanged one.

**Fix.** `EventService` skips the guard if the start is the event's own.

**Cost.** An amend with a `start` takes one read barrier at the center.

**Test.** `ReconciliationTest.needsNoConfirmationForAnAmendThatRepeatsTheStartOfARunningEvent`.
