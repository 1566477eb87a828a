# Premises readings do not follow a home to another region (open)

**Found by** reading the manual, and then reproduced on a cluster.

**How it shows.** After a home's device has moved, the new region has none of the home's earlier readings, and so no baseline days. Importing them again repairs that.

**Cause.** An import goes to the regions that have or had a device of the home, and a move copies no readings.

**Attempt.** Every region stored every home's readings. The new region then had the history, but with one region down, a file of only the other's homes ended after a minute with exit status 3.
One region would block every other's pay, and each would store the whole utility's readings, so the change was dropped.

**Left to try.** The center could copy the look-back after a move. It needs a durable task that survives a failover and a restore, and must keep each value's revision, quality and correction, which no read of a region returns in the form of an import.

**Tests.** `PremisesRegionsTest.givesTheHistoryOfAMovedHomeToItsNewRegion` is expected to fail. `importsTheReadingsOfAHomeWhileAnotherRegionIsDown` failed with the attempt.
