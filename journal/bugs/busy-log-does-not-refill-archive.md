# A busy log never refilled its lost archive

**Found by** an independent test of rollbacks. At 3 requests per second, the archive's `center/center` was moved away. The leader went on appending to the empty directory, without a snapshot.
`archive status` said `current` for as long as the requests lasted, and the center could not be restored. 44df8a5a does the same.

**Cause.** Each append counted as a read of the archive's end, so `Archiver.refreshEnd` ran only after 2 s without an append. Only that method calls `RecordScrubber`.

**Fix.** The archiver lists the archive every 2 s, whatever it appends. Invariant: a leader notices missing records within the scrubber's 30 s and one such interval, at any load.

**Cost.** A busy leader lists the archive as often as an idle one, and an append can wait for one listing. Until the scrubber's next check, the status is still `current`, and only `--verify` shows the damage.

**Test.** `ArchiverTest.refillsErasedArchiveWithoutAPauseInAppends`.
