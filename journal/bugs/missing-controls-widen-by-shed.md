# Missing controls widened the interval in proportion to the shed

**Found by** an independent test of payments: 238 homes of identical shed and almost no noise had an interval of ±37%, which grew with the shed. Its data were not kept.

**Cause.** A missing control was given an error of the treated devices' root mean square shed. A control sheds nothing, so its error is that of the controls' residuals. A fifth of the controls without readings gives that symptom.

**Fix.** Method version 5 uses the controls' residuals. Missing treated devices keep their error, since their shed is unknown.

**Test.** `ControlGroupTest.widensTheIntervalForMissingControlsByTheirNoiseAndNotByTheShed`.
