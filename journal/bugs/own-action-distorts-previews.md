# An event's own action distorted other previews

**Found by** an independent test of steps and load shaping. After an event that cycled at 25%, an emergency's preview fell from 2.04 MW to 0.

**Cause.** The model omitted such events only once they were sealed.

**Fix.** It omits all of them.

**Tests.** `EventPlanTest.learnsNothingFromAnEventWithItsOwnAction`.
