# A restore that no region witnesses repeats a payment run

**Found by** a reading of the code, after [the fix for a surviving region](old-archive-reuses-run-number.md).

**Symptom.** Every site was restored from an old copy of the archive. The next run had a lost run's number, and was approved without a reconciliation. The same followed an approval during which no region was reachable.

**Cause.** The restore took the absence of evidence in the regions for proof that no run was lost.

**Fix.** A restore that no cell survives always requires `payment reconcile`, and says so. A run with lines is approved only after a cell has stored the evidence; otherwise the request fails with status 503, and commits nothing.

**Cost.** After the loss of every site, the first approval is `payment reconcile RUN --no-exports`, and an unapproved run is superseded. No run with lines can be approved while every region is cut off. An approval takes one more write to the archive.

**Tests.** `RestoreSourceEndToEndTest.paysNoRunAgainAfterEverySiteIsRestoredFromAnOldCopy`, and `PaymentRunTest.approvesARunOnlyOnceARegionHasEvidenceOfTheApproval`.

**What was rejected.** New run numbers without a reconciliation would defeat billing's deduplication, and so pay twice for certain. The archive's age cannot tell an old copy from a late restore.

**Limit.** The evidence goes to every region, but the approval waits for one. It is lost if the center and exactly the regions that had it come from an old copy, while another region was cut off at both the run's start and its approval. Waiting for all would let one lost region stop every payment.
