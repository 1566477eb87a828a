# `results diff` listed a change without a cause

**Found by** an independent test of results, as a lead from reading, which we reproduced: a device's rebound changed through the controls of another stratum, and its list of causes was empty.

**Cause.** The other strata were compared only for rows flagged `pooled_controls`, which is set only up to the window's end.

**Fix.** If the parameters, the device's readings and its intervals are all equal, only its controls can have changed, and that is the cause. It costs nothing.

**Test.** `ResultMethodTest.namesTheCauseOfAReboundThatChangedThroughPooledControls`.
