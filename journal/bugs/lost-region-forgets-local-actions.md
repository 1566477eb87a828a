# A lost region forgets the cancels and exemptions that it has just acknowledged

**Found by** a review of the documents.

**Symptom.** With the center paused and a healthy archive, a region was erased right after a local exemption, and restored. It had lost the exemption in 1 of 5 runs.

**Cause.** The archive's next record came up to 500 ms after the acknowledgement.

**Fix.** A region asks for that record at once, and delays its answer by up to 300 ms for it. The action is in effect meanwhile.

**Cost.** One write to the archive per action, and 300 ms during an outage.

**Tests.** `LocalExemptionKeyTest.asksTheArchiveForAnExemptionAndAcknowledgesItAlsoWithoutAnAnswer`.

**What failed.** Waiting longer, or answering `pending`, would break the promise that a cut-off region takes cancels and exemptions.

**Not fixed.** The loss remains if the archive is slower than that, or if a non-voter took the request, and the center has not merged the action either.
