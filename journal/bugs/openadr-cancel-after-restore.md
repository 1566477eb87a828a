# After a restore of the center, the grid operator could not cancel a newer event

**Found by** a review of the documented limits.

**How it showed.** `DELETE` got 409 for a served event that was created after the backup, and its devices stayed curtailed.

**Cause.** A restore recovers dispatch events from the regions, but not their OpenADR documents.

**Fix.** A cancel of a derived identifier that has only dispatch events cancels those and stores a tombstone.

**Left.** Such an event has no steps and accepts no amendment. A polled one that its server has deleted runs on: its identifier is a hash, so
the center cannot ask for it. Both need the document in the regions.

**Test.** `AmendmentTest.cancelsAnEventThatWasRecoveredWithoutItsDocument`. `PollingTest.cancelsARecoveredEventThatItsServerHasDeleted` is expected to fail.
