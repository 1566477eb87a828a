# An exemption waited behind earlier imports and opt-outs

**Found by** a review of the design.

**How it showed.** After a partition, a region applied its whole backlog before a medical exemption or a token's revocation. Meanwhile the home could be curtailed.

**Cause.** A region applies the center's changes in order, and keeps only the last sequence.

**Fix.** The deliverer sends a copy of each such item that its next message does not reach (`early_copies`). The region applies it without advancing the sequence, and ignores it once the item itself has arrived. Both changes only add,
so applying them twice is harmless. The copy names the covered devices and no home: a device that an undelivered import takes out of the home would otherwise stay exempt in the region alone.

**What we rejected.** Reordering the outbox, since its items may have been sent already. A flag on the ordinary message was the first draft: a region of 0.2.0 would have ignored the flag, advanced its sequence and skipped the whole backlog.
A new kind of change is one that it rejects.

**Cost.** One more control log entry per copy, only behind a backlog. The request stays `pending` until its item arrives in order, and a removal at the region in between does not end the exemption.

**Tests.** `LargeDeliveryTest.exemptsADeviceBeforeTheBacklogOfAPartitionIsDelivered`; `CenterRegistryTest.appliesAnEarlyCopyOfAnExemptionToExactlyTheDevicesThatItCovers`.
