# An outage of the archive keeps exemptions pending

**Found by** an independent test of the operator's tools, and a reading of the code by an independent test of the recovery tools.

**Symptom.** A center leader without its mount kept leading, and acknowledged no exemption after an import at a follower. In any outage, the end of an event's opt-outs had the same effect.

**Cause.** Both put an item that waits for the archive at the head of the outbox.

**Fix.** Reading the archive is a health check of the center's and the readings log's leaders. The end of opt-outs no longer waits, since a restored center derives it again.

**Cost.** A leader hands over after 13 s without the archive.

**Tests.** `ArchiverTest.reportsLagWhileStoreIsUnavailable` and `GatedChangesTest`.

**What failed.** A check of writes was rejected by reasoning: only a leader writes heartbeats, so a full archive would pass the leadership around.

**Not fixed.** An exemption behind an import or move that was committed just as the outage began takes effect, but stays `pending`. Acknowledging its early copy needs a proof that no waiting item concerns its homes. That was not attempted.
