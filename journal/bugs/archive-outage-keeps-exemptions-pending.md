# An outage of the archive keeps exemptions pending

**Found by** an independent test of the operator's tools, and a reading of the code by an independent test of the recovery tools.

**Symptom.** A center leader without its mount kept leading, and acknowledged no exemption after an import at a follower. In any outage, the end of an event's opt-outs had the same effect.

**Cause.** Both put an item that waits for the archive at the head of the outbox.

**Fix.** Reading the archive is a health check of the center's and the readings log's leaders. The end of opt-outs no longer waits, since a restored center derives it again.

**Cost.** A leader hands over after 13 s without the archive.

**Tests.** `ArchiverTest.reportsLagWhileStoreIsUnavailable` and `GatedChangesTest`.

**What failed.** A check of writes was rejected by reasoning: only a leader writes heartbeats, so a full archive would pass the leadership around.

**Not fixed.** An exemption behind an import or move that was committed just as the outage began takes effect, but stays `pending`. `SiteLossTest.acknowledgesAnExemptionBehindAnUndeliveredImportOfAnotherHome` is expected to fail.
If the waiting import adds a device to the home, `pending` is right, since the cell cannot learn of that device. For the other cases, two ways to acknowledge the early copy were tried on the state machines:

| Attempt | Result |
|---|---|
| The copy as it is, which names only devices | A center that was lost during the outage recovered the exemption without its home, and a device that was then enrolled there was not exempt. That breaks P6 |
| A copy that also names the homes | The restore was right. But a device that the waiting import takes out of the home stayed exempt in the cell alone (`CenterRegistryTest.appliesAnEarlyCopyOfAnExemptionToExactlyTheDevicesThatItCovers`) |

A cell could take the homes only if its devices in them equal the center's. That needs a second kind of confirmation in both logs, and a rule for a regional removal before the item's arrival. It was not built.
