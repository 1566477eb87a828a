# An operator's amend outlasted the next step

**Found by** an independent test of the connectors.

**How it showed.** A lower target survived a step of equal value, and an earlier end dropped the later steps.

**Cause.** A step was applied only if it differed from the previous step, and only to a running event.

**Fix.** From entry version 4 on, the state machine records the time of an operator's amend. The first step that begins later sets the target
and the end again, or gets a new dispatch event. An amend from before the upgrade has no such time, and holds as it did.

**Cost.** An earlier end no longer stops an event that has further steps. A cancel does.

**Tests.** `AmendmentTest.endsAnOperatorsTargetAtTheNextStepOfEqualValue` and `resumesAtTheNextStepAfterAnOperatorsEarlierEnd`.
