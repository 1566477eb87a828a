# Each region used the whole limit of a shared feeder

**Found by** a review of the fixes.

**How it showed.** A feeder with devices in two regions got its limit, or its second region, after an event's creation. Each region planned with the whole limit, and showed no excess.

**Cause.** The regions' fractions were computed once.

**Fix.** `FeederFractionRebalancer` compares them with the directory at each `rebalance_interval`. It lowers first, and raises only once every region has confirmed, so the fractions that connected regions hold never sum to more than 102%.
A cut-off region keeps its fraction until the link heals.

**Cost.** Up to two revisions of each unfinished event per change, and a scan of the limited feeders after a change of the registry.

**Test.** `ReconciliationTest.dividesAFeederLimitThatIsImportedAfterTheEventsCreation`. It waits for the revision, which follows the import's answer.
