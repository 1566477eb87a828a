# After a rebuild, no region owned a part of a device's history

**Found by** the deterministic simulation, once its model demanded that the store of each reading [owns it](model-exceptions.md).

**How it showed.** An acknowledged reading was in one store, whose registry did not own the device at that time.

| Case | Cause | Fix |
|---|---|---|
| A move was pending at the rebuild | The rebuild ended the source's ownership at its own time. The destination's began at the confirmation, 2 s later in the seed. The cell took the correction for a second stay. | Such a release counts as done at the rebuild, in both regions (`CellRecord.rebuild_millis`). |
| A removed device was enrolled in the same region again after the backup | `MoveHistory` skipped that, so the restored cell kept the removal from its backup. | It is a move within the region. |

With the second fix alone, a restored cell would answer a pending removal with the record of the earlier one, and the stay would end at that time.
The center therefore ignores the record's time if the device has moved before.

**Cost.** One stored move per re-enrollment. One that an earlier release made is not in the history.

**Test.** Five cases of `RebuiltOwnershipTest` failed without the fixes. The model's exception for removed devices is gone.
