# An event for a cut-off region's feeder was accepted

**Found by** an independent test of dispatch, on real processes.

**Symptom.** `event create --feeder FN --feeder FS` exited with 0 while the region of FS was cut off. FN shed the target of both feeders, and
the status showed no shortfall.

**Cause.** `EventTable.createEvent` refused an event for an unreachable region only if the request listed regions. A feeder or a substation
names its region just as well, but the event was treated as one for all regions.

**Fix.** The proposer sets `requires_every_region` in the entry if the scope has a feeder or a substation. Entries without the field replay as before.

**Cost.** Such an event is refused during a partition. The operator sends it again with the reachable feeders only.

**Test.** `ReconciliationTest.refusesAnEventThatNamesAFeederOrSubstationOfACutOffRegion`.
