# A replacement during a partition shed 150% of the target

**Found by** an independent test of the clients.

**How it showed.** North was cut off, and only the priority changed. North kept its 10 heaters, and south went from 10 to 20.

**Cause.** The replacement's target was split among the regions that had quoted.

**Fix.** `SuccessorQuotes.keepUnreachableShares` gives an unreachable region the fraction that it has in the replaced event. It gets the
replacement when the link heals.

**What failed.** The first fix kept the fraction for another scope too. An independent test widened an event from cut-off north to all regions,
and from 14.4 to 72 kW: north got 72 kW and south 0. The second fix gave the region at most its old watts and its fraction of the capacity, so that south
could not be left with a share of 0, which later amendments only scale. But north sheds its old watts whatever its new share is, so the total exceeded the target.
The region now keeps its old watts, and `EventTable.computeAmendedShares` gives a later increase to regions whose shares are all 0.

**The same mistake.** An independent test of the clients suspected it of an amendment to zero and back, which replaces no active event. It reproduced: north got the whole
500 kW while cut-off south kept 250. Any earlier event whose change a region has missed now keeps that region's share, and so does a regional cancel in a later run.

**Cost.** A replacement with the same scope is now pending, where one for named regions or feeders was refused. With another scope, a cut-off region's
old watts count although they may come from devices outside it. One that has left the scope altogether sheds on, and does not count.

**Tests.** `AmendmentTest.keepsTheShareOfACutOffRegionInAReplacement`, `dispatchesAWidenedEventWhileItsFirstRegionIsCutOff`,
`givesAnIncreaseToTheAddedRegionWhileTheFirstIsCutOff` and `keepsTheShareOfACutOffRegionThroughAnAmendmentToZeroAndBack`.

**A regression after a gap.** An independent test of this fix cut north off, so that it missed a step, before a gap shorter than the restore window. North got half of the
next run, and 10 of 20 devices shed. The new start was compared with the hard end, which includes the restore window. It is now compared with the end.
Test: `AmendmentTest.leavesOutACutOffRegionAfterAGapWithinTheRestoreWindow`.

**A regression with a share of 0.** The same test found two increases that left an added region at 0: an operator's amend, which did not set the weights that the OpenADR path
set, and any increase after the first region had cancelled, where the open shares summed to 0. The state machine now assigns the increase, for both paths.
Tests: `AmendmentTest.givesAnOperatorsIncreaseToTheAddedRegionWhileTheFirstIsCutOff` and `givesAnIncreaseToTheAddedRegionAfterTheFirstHasCancelled`.
`RandomRevisionsTest` bounds the connected region's share during a partition and after the other's cancel. Its lower bound is 0 only after both a partition and a change of the scope.
