# A region that left the scope hid the plan

**Found by** an independent test of steps and load shaping. The status had no plan, and listed that region as unmeasured.

**Cause.** The status counted its share as one that runs the event.

**Fix.** It omits that share.

**Tests.** `AmendGuardTest`.
