# An added region had a ramp share of 1 W a minute

**Found by** an independent test of steps and load shaping. While an event of the next week was unfinished, a cancel of 0.07 MW took 12 minutes.

**Cause.** Earlier events held the whole limit, and nothing took a share back.

**Fix.** When an event gives a region under half of its due, the center's leader revises the shares of all events. A region counts as holding its old share until it has applied the lower one, so the sum never exceeds the limit.

**Rejected.** Ignoring events that do not overlap in time: an amend can move them, and a running one would still hold everything.

**Left.** A cut-off region keeps its share until the link heals.

**Tests.** `RampSharesTest.movesAShareOnlyAfterItsHolderHasConfirmed`.
