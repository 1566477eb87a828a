# A step in the past multiplied the capacity

**Found by** an independent test of steps and load shaping. The plan showed 1.08 MW for a fleet of 0.72, and no shortfall for a target that could not hold.

**Cause.** The plan divided each step by the highest of all steps, and multiplied it by a share of the highest remaining one.

**Fix.** A plan is in the unit of the highest step that has not ended. The center converts it to the unit of the shares.

**Tests.** `EventPlanTest.plansInTheUnitOfTheHighestRemainingStep`.
