# A replacement during a partition shed 150% of the target

**Found by** an independent test of the clients.

**How it showed.** North was cut off, and only the priority changed. North kept its 10 heaters, and south went from 10 to 20.

**Cause.** The replacement's target was split among the regions that had quoted.

**Fix.** `SuccessorQuotes.keepUnreachableShares` gives an unreachable region the fraction that it has in the replaced event. It gets the
replacement when the link heals.

**Cost.** A replacement with the same scope is now pending, where one for named regions or feeders was refused.

**Test.** `AmendmentTest.keepsTheShareOfACutOffRegionInAReplacement`.
