# After a restore of the center, the grid operator could not cancel a newer event

**Found by** a review of the documented limits.

**How it showed.** `DELETE` got 409 for a served event that was created after the backup, and its devices stayed curtailed.

**Cause.** A restore recovers dispatch events from the regions, but not their OpenADR documents.

**Fix.** A cancel of a derived identifier that has only dispatch events cancels those and stores a tombstone.

A polled event's remote identifier has since [gone to the regions](../restored-events.md#the-centers-last-decisions), and so has each document while the archive is unavailable.

**Tests.** `AmendmentTest.cancelsAnEventThatWasRecoveredWithoutItsDocument` and `PollingTest.cancelsARecoveredEventThatItsServerHasDeleted`.
