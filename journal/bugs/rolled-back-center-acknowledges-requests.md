# A center on old disks acknowledged a cancel and an amend that had no effect

**Found by** an independent test of the operator's tools. 44df8a5a has it too.

**Symptom.** While `region status` showed `center_rolled_back`, `event cancel-all` and an amend that ended an event were acknowledged. The devices stayed curtailed.

**Cause.** Only the delivery of registry changes was held. A cancel of all events selects those that the center knows. An amend reused a revision, which the cell confirmed as a repetition.

**Fix.** Invariant: a center that knows of its rollback gives no request an outcome, and replaces no revision that it has lost.

- `RequestRunner` and OpenADR's event routes answer `center-rolled-back`, an unknown outcome, which names the regions' APIs and the restore. Sign-in, sign-out and other audit records go on.
- Cancels, amends and revocations are still committed, under another key. The caller's key stays undecided, so its replay after the restore takes effect.
- A revision other than a cancel is delivered only to a cell that runs the revision that it last confirmed to this center. Otherwise repeated amends or a rebalancing would overtake the cell's revision, and undo the lost amends. No copy of a decision goes to the cells.
- A restore clears `ROLLBACK_CENTER`. It had stayed if the archive had recorded it, which held the registry changes for good, and would now have stopped every request.

**Rejected.** Answering `pending`: the restore discards the request, so its delivery does not continue. A refusal is wrong too, since the lost entries may have accepted the key.
Attempting a creation: it is checked against old limits, and its repetition after the restore could shed twice.

**Cost.** Until the restore the center creates no event, not even an emergency. It takes no exemption, which used to reach a region that had lost nothing if the archive showed no conflict.

**What remains.** The center must have noticed the rollback, by its archive or by a cell's later registry change. It has not before it first reads either, nor while the archive is down or as old and only events were lost.
If the archive is as old as the disks, it keeps the later entries. A restore then counts a registry change from before the detection as delivered if its sequence was used twice, and can deliver an amend that derives from an old revision. These were found by reading.
Reads at the operator API still show the old state.

**Tests.** `RolledBackCenterTest`, whose six tests failed without the fix.
`ReconciliationTest.deliversNoChangeThatWasCommittedBeforeTheRollbackWasDetected` checks that the recorded rollback alone holds the outbox.

**A race in the test.** `deliversOnlyTheAmendsOfEventsThatLostNoRevision` failed in 1 of 120 runs. All leaders shared one `conflictsWithArchive`, which the test cleared after `Reconciler.close`, and that does not wait.
In 6 of those runs the old leader's deliverer, already interrupted, read the cleared value and started the held revision. The value is now constant for each leader. The assertions are unchanged.
