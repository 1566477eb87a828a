# A replacement during a partition shed 150% of the target

**Found by** an independent test of the clients.

**How it showed.** North was cut off, and only the priority changed. North kept its 10 heaters, and south went from 10 to 20.

**Cause.** The replacement's target was split among the regions that had quoted.

**Fix.** `SuccessorQuotes.keepUnreachableShares` gives an unreachable region the fraction that it has in the replaced event. It gets the
replacement when the link heals.

**What failed.** The first fix kept the fraction for another scope too. An independent test widened an event from cut-off north to all regions,
and from 14.4 to 72 kW: north got 72 kW and south 0. With another scope, the region now gets at most its old watts and its fraction of the capacity.
The old watts alone would leave south a share of 0 after a widening at an equal target, and later amendments only scale the shares.

**Cost.** A replacement with the same scope is now pending, where one for named regions or feeders was refused. With another scope, the total can
exceed the target until the link heals.

**Tests.** `AmendmentTest.keepsTheShareOfACutOffRegionInAReplacement` and `dispatchesAWidenedEventWhileItsFirstRegionIsCutOff`.
