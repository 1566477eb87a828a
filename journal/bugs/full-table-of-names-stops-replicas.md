# A full table of homes, labels or meters stopped every replica

**Found by** reading, after the [refusal of too many devices](boundary-values-stop-replicas.md).

**How it showed.** It was not run at size. A table of identifiers keeps former names and throws at 134M, so three imports that give each of 50M devices a new home would have thrown in `apply`, at every start.

**Cause.** The center checked only the number of devices, and the readings log nothing.

**Fix.** The center refuses a batch that could overflow its table of devices, homes or labels; a region has only names that the center has had. A readings log refuses such a batch of meters before the commit, and rejects it in `apply`.

**Cost.** The bound assumes that every name in the batch is new, so a table within one batch of its limit also refuses known names.

**Tests.** `IdCapacityTest` and `PremisesStoreTest.refusesMetersBeyondTheCapacityOfItsTables`, both with a small limit.
