# Faults that the deterministic simulation found

## Moves, readings and opt-outs after a lost site

[Simulated operations](simulated-operations.md) describes the workload. Seeds without a commit ran on drafts.

| Seeds | Fault | Fix | Test |
|---|---|---|---|
| 6 of the first 300 | A device is removed, its cell is rebuilt, and it is enrolled there again. The cell forwards its earlier readings to itself without end. Hedged calls multiply them, and one seed ran out of memory. | The receiver returns a chunk that it would send back to its sender under the same adoption time. | `ReadingForwardingTest` |
| 55 | A restored center completes a move without naming its source. Readings from before the move stay in the new region, and earn nothing. | The recovered transfer record names the source. | `RestoreTest` |
| 13947 (66ee74a), 1 of 16,200 | **P7.** A rebuilt cell takes a device that had moved to it for its own since the beginning. The device sends one reading to both regions, and both credit it. | The center keeps each device's last move, and tells a rebuilt cell. | `RestoreTest` |
| 10936 (b80e372) | A restored cell answers a pending release with the transfer record in its backup. The replaced unit's opt-out counter is attached to the new key. | The center drops the counter of another key generation. | `RestoreTest` |
| 15662 (b80e372) | An import for a moving device is acknowledged while the source is cut off. The source can still curtail a device that is now in an exempt home, and a restore of the center loses the import. | The import also waits for the source, and then for the adoption. | `ReconciliationTest` |
| 21 of 13,500 (b80e372) | A cancel that a second cancel overtakes is acknowledged with the original hard end. | Each confirmed cancel lowers the region's hard end. | `CenterEventsTest` |
| 63491 (f3850a0) | **P4.** An OpenADR event is replaced after the backup. The restored center refuses its amendments, and answers its `DELETE` with 200 while a cut-off region still runs the replacement. | The restore links the event to its replacements. | `RestoreTest` |
| The same trace | Of two concurrent `PUT` requests, the first took effect and was told that an operator had cancelled the event. | A replaced dispatch event no longer counts as cancelled. | None |
| 55877 (7099614), 1 of 56,700 | A restored center repeats an adoption after the backup's own adoption and release. The periods of ownership are then out of order, and readings go to the wrong region. | A period never begins before the previous one ends. | `ReadingForwardingTest` |
| 98366 (7099614), 1 of 76,200 | **P6.** An exempt device is on its way to a cut-off region. Its source is rebuilt, and then the center is restored from an earlier backup. No site holds the exemption any more. | A rebuilt cell also gets the restrictions of devices in transit. | `RestoreTest` |
| 24047 (7099614) | A cell's restore cancels an event and forgets two amends. The center is then restored too, and accepts an amend under a used revision while the region is cut off. | The restore takes over the cells' own cancels. | `RestoreTest` |
| About 30 of 83,000 (7099614) | Reading a device's status loops forever if its periods of ownership are out of order. These seeds reported nothing: we noticed only that some processes had stopped counting. A sweep's total must be checked. | The former regions are read directly. | `ReadingForwardingTest` |
| 39799 (2b08828) | **P6.** After a restore of the center, a reused idempotency key gives a new exemption the identifier of an expired one. A delayed removal of that one erases it. | The identifier also derives from the outbox's sequence, which a restore raises. | `ReconciliationTest` |
| 9070, 84419 (2b08828) | As in 98366, but an imported attribute is lost, or the device's whole enrollment. | The restore takes the record from the rebuilt cell's redirect. | `RestoreTest` |
| 7 and 9 | A batch with two restrictions of one event's devices halts every node of the region. It was minutes old, and was noticed by other means at the same time. | 43151a0 | |
| 13 of the first 60 | The new task runner took a fence's rejection, and a lost quorum in an OpenADR step, for defects. Each rebuild would have raised an alert. | Both are transient. | `SimulationTest` |

The double credit had been a documented limit, described as a reading in the wrong store. We considered letting a rebuilt cell
credit no interval that began before its rebuild. That needs no new state, but underpays every device to protect against one.

## Confirmations and messages that outlive a site

Seeds replay on the commit named. In 14,750 seeds at b80e372, 32 failed P5, one failed P3, and two left a device without an owner.

| Seeds | Wrong part | Cause | Fix | Test |
|---|---|---|---|---|
| 2642, 7896 (dbf3392); 10272, 10766 (b80e372) | P5 checker | A response shows the event's present state. If a cancel overtook the first response to a request, the checker knew only the shortened hard end, and reported commands from before the cancel. | The limit includes the requested end plus the restore window. | `DevicePromisesTest` |
| 4010 (b80e372) | Center | A cell applied an extension, commanded devices and was lost before it confirmed. Its restored copy had cancelled the event, so the center answered `refused`. An acknowledged amend was refused on a replay in the same way. | A share records the highest revision that a lost cell may have applied. A region's own cancel reports the revision that it ended. | `EventReconciliationTest` |
| 4546 (dbf3392) | Restore of the center | The backup had a pending move. The source applied it during a rebuild, without knowing the device. The restore dropped the item and found no transfer record, so no region owned the device. | The restore completes such releases. | `RestoreTest` |
| 1177, 14309 (b80e372) | Restore of the center | A release from the lost center committed 9 s after the loss, just after the restore had read the cell. The fence began only with the restored center's first message. | The restore fences each cell before it reads it. | `CenterFenceTest` |

With the first three fixes applied to b80e372, all 32 P5 seeds and the P3 seed (5626) pass. The fence adds requests, so the
last two seeds take another course with it and prove nothing.

- **P5 looked like one checker fault.** Seed 4010 had the same message, but there the checker was right to ignore the amend, which the
  center had refused. Dropping the limit for any event with a concurrent cancel would have been simpler, and less strict.
- **The outcome of an amend that was pending at a cell's loss** is unknowable. `refused` promises that it never took effect, and a
  permanent timeout makes a client retry forever. It counts as accepted, before the restore's cancel. That alone would have accepted an amend
  sent after an acknowledged regional cancel, against P3, so that cancel now carries its revision.
- **Three ownerless devices had two causes.** The fix for 4546 left 14309 and 1177 failing.
- **Late messages of a lost center.** A no-op committed before the read would flush an uncommitted entry (14309), but not a request that
  waits in a paused node. Repairing ownership afterwards would leave late events and removals of exemptions. In a first draft of the fence, the cell
  chose the epoch; a delayed copy of that request would have fenced the restored center. The request therefore names the epoch.

## Stale state after a restore

| Seeds | Wrong part | Cause | Fix | Test |
|---|---|---|---|---|
| 201043 (767c498), 41279 (f3850a0) | Region, P6 | Before its rebuild, a restored cell acknowledged an exemption of a device that had moved since the backup. The new region then curtailed it. | Such a cell answers local changes with status 503. | `LocalExemptionKeyTest` |
| 13747 (66ee74a) | Region, P3 | The same cell acknowledged a cancel, and a later amend counted as accepted. The fix for 4010 had introduced this. | The same | The same |
| 9833 (66ee74a), 32429 (f3850a0) | Restore of the center | A regionally cancelled event showed its original hard end. The first fix kept the backup's value, and missed a cancel after the backup. | The restore takes the hard end from the cell. | `EventReconciliationTest` |
| 69481 (f3850a0) | Restore of the center | Only a former region had received a key rotation, which the restore lost. The device moved back, and the cell kept the old unit's opt-out under the new key. | The restore completes the rotation. An adoption drops the opt-out of an older key. | `RestoreTest`, for the restore |
| 28389 (f3850a0) | Model | An amended event ended, its cell was rebuilt, and the center was restored from a backup older than the amend. No site had the amend. | The model allows the backup's end in that case. | None |

## Readings between a removal and an enrollment elsewhere

Seeds 200,001 to 201,000 at 303739ad had one failure, seed 200459. North acknowledged three readings that a device had made after its removal, and stored them.
The device was later enrolled in south, which owns it from the removal on, so the readings are now at a region that does not own them. None is lost or
stored twice, but south's baselines cannot read them. The cause was [a lagging node](bugs/lagging-node-stores-readings.md).
