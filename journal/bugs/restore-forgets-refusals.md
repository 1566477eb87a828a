# A restore of the center forgot refusals, tokens and OpenADR events

**Found by** a review of the documented limits. Three expected-failure tests showed it.

**Symptom.** After a restore of the center, a request that was refused after the backup succeeded on its replay. A token issued after the backup worked but was not
listed. A newer OpenADR event lost its steps, and a polled one ran on although its server had deleted it. A recovered event had no name and no named regions, and
its quoted capacity was its target.

**Cause.** `CenterRecovery` can only take what a cell holds, and no cell needed any of this.

**Fix.** The center puts a recovery record of each such change in every region's outbox. A cell keeps the newest 16 MiB as opaque bytes. The restore merges the records
whose outbox sequence is above the backup's, so a stale cell cannot revive a deleted program. A refusal and a new token wait up to 500 ms for one region's confirmation.

**Rejected.**
- Refusing unknown tokens at a restored center: the regions would still accept them, and working tokens would stop.
- Copying the decisions of accepted registry changes: one region can hold the decision while the change to another is lost, and the replay would acknowledge it.
- Recreating an event that no cell has: its share may have been cancelled in a region that was lost too. Its decision and OpenADR object are dropped with it. A [replacement](restore-misapplies-pending-event-change.md) is recreated.
- Waiting for the copy without a limit: a center that reaches no region could then refuse nothing.

**What remains.** A record that has reached no region is lost with the center. The restored center's inputs are then those of a request that was never made.

**Cost.** One more control log entry in every region for each event request, refusal, token and OpenADR change, and up to 16 MiB per cell. A refusal takes one more round trip to a region, or
500 ms if none answers. Not timed.

**Test.** `SiteLossTest.refusesTheReplayOfARefusedRequestAfterARestore`, `RecoveryRecordsTest`, `RestoredTokensEndToEndTest`, and the tests of events
"newer than the backup" in `PollingTest` and `ServerTest`.
