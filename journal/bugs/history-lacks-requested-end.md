# `history check` ignored a shortened event on real processes

**Found by** running [the tightened checks against injected bugs](../review-of-changed-checks.md#injected-bugs-on-real-processes). Expiries 20 s after an amended hard end passed P5.

**Cause.** The check tells superseded ends by `requested_end_us`. The simulation and the unit tests' histories had that field, but the scenario runner always left it out.

**Fix.** The runner records it for each submit and amend that names an end.

**Cost.** None.

**Test.** The same injected bug then gave 107 violations. `ScenarioEndToEndTest.verifiesAnEventAfterBothLeadersLosePower` asserts that the field is recorded.
