# Faults that the deterministic simulation found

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
