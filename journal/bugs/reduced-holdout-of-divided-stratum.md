# `reduced_holdout` ignored the inner part of a divided stratum

**Found by** an independent test of payments, by reading. It changed the standard error that a result gives for a full holdout, and no payment.

**Cause.** The used holdout is counted by stratum of the design. The inner part has another number, so it got none of it, and the outer part all.

**Fix.** Both parts share the count in proportion to their controls. The exact split is not in the manifest's parameters, and the holdout is drawn without regard to feeders.

**Test.** `ControlGroupTest.sharesTheUsedHoldoutBetweenThePartsOfADividedStratum`.
