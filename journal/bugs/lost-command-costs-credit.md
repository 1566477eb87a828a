# A home that obeyed a lost command was flagged `ineligible`

**Found by** an independent test of [that flag](command-that-never-arrived-earns-credit.md). Devices obeyed a command of epoch 1 and index 13 while offline. The archive lacked that round, so the restored region selected them again at index 19 of epoch 2.
Their readings had no `curtailed_s`. Six homes got $0 instead of $26.

**Cause.** Stored readings have no epoch, and the proof compared only indexes.

**Fix.** No row has the flag if the region's log has a gap between the event's arrival, less a lease, and its hard end. By reading, a device that has left a connector since had the same defect, and no longer gets the flag either.

The black-box test's payment model had trusted the flag, so it passed with all 23 treated rows flagged. It now requires that no row of its devices has it.

**Test.** `UnconfirmedCommandCreditTest.paysTheCreditIfTheOlderIndexMayBeThatOfALostCommand`. The former connector has no test.
