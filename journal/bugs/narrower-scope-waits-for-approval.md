# A narrower scope waited for approval

**Found by** reading the guards against the [invariants of an amend](../amend-invariants.md). An operator could not take homes out of a large event without a second person.

**Cause.** Every change of scope counted as a new event.

**Fix.** Only a scope that can reach a further device does.

**Tests.** `ApprovalTest.countsSplitEventsAndAmendsButNoReduction`, which required the old behavior.
