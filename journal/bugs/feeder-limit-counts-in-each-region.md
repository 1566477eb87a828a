# Each region of a feeder got its whole limit

**Found by** an independent test of the core. A feeder in two regions rebounded by 3.76 MW against a limit of 2.2, with no excess.

**Cause.** A region compared the whole limit with its own devices.

**Fix.** An event carries each region's part of such a feeder, by device count.

**Rejected.** Sending each region a part of the limit, which every import and move would have to revise.

**Cost.** With feeder limits, the first preview or creation after a change of the registry scans the directory.

**Left.** The parts are those of the creation. A feeder that is split or gets its limit later, or an event that a restored center recovers from the regions, has none.

**Tests.** `FeederShareTest.comparesTheReboundWithTheRegionsPartOfALimit` and `ReconciliationTest.dividesTheLimitOfAFeederInTwoRegions`.
