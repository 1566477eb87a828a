# After a change of home, another home was paid

**Found by** independent tests of the ledger and of request histories.

**Symptom.** A candidate that changed its home and was then curtailed paid its former home. An import in a gap paid the earlier occurrence to the new home. Homes were in both arms, controls lost their rows to a later import,
and a premises restatement after 31 days took back $1.40 of $2.40.

**Cause.** A result had one record per device and event, taken from the present registry unless a patch had saved another. The first repair read the record of the event's begin. That fixed all symptoms but the first, and it would have
paid a second occurrence to the first one's home.

**Fix.** The [roster](../event-roster.md). `ParticipantRecords`, `EventArms` and `restricted_candidates` are deleted. Statements and payments divide a row by `other_homes`.

**Cost.** Manifest format 4 adds a column, so the first request after the upgrade publishes a version. Each round after the start decodes the design's candidates.

**Test.** `RosterModelTest`, `Version5RosterTest`, and `ResultParticipantsTest.leavesOutOfBothRevenueMetersTheIntervalsOfADeviceThatWasCurtailedInASecondHome`.
