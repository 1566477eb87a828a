# Two regions credited one revenue meter

**Found by** an independent test of the ledger, and by reasoning about its first fix.

**Symptom.** A home that moved during its event was paid 145 Wh for a shed of 77. Homes in two regions gave a total of 899 Wh for a true 669. After those were fixed, a home's later intervals still counted twice if an import ended its split during the event.

**Cause.** A region's row credited the home's whole meter for the whole window. The first fix left out the intervals in which the region owned none of its devices, or shared the home. A device that the region still owned, but that had left the home, met neither condition.

**Fix.** The [roster](../event-roster.md) gives the intervals in which a device was in another home. A row leaves out those in which all of the home's treated devices were.

**Open.** Events that share homes and are settled on different sources can still credit one Wh twice, once from each kind of meter.

**Test.** `ResultParticipantsTest.creditsARevenueMeterOnlyUntilTheLastDeviceLeavesItsHome`.
