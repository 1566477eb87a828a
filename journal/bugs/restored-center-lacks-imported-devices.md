# Devices of an import that a restored center lacked stayed curtailed, and could not be imported again

**Found by** an independent test of the restores. The cause is in 44df8a5a too, for an import during `backup create`. [Restoring a center that lacks changes](failed-mount-blocks-center-restore.md) made it common.

**Symptom.** A region had an import that the center's archive lacked. After the restore of every site, its devices stayed curtailed through the rebuild, an exemption and a cancel.
The repeated import was acknowledged, but the region never dispatched them.

**Cause.** A rebuild releases the devices that the center does not name under epoch 0, which a device ignores. The center then took them for new, and a cell skips the enrollment of a device that it has released.

**Fix.** Invariant: a restored center knows every device that a restored cell owns or has owned. `DeviceRecovery` copies each unknown device from the cell with the longest ownership list, before the exemptions are merged.
The device stays enrolled if that cell owns it, and is otherwise recorded as removed, so that an import adopts it. The restore command does this outside `apply`, so no replay changes.

**Rejected, by reasoning.** Recording all of them as removed. A period whose region is lost ends up to 75 minutes later, and no region dispatches the device before that, so the repeated import would have had no effect for as long. An earlier end could give stored readings a second owner.

**Cost.** One lookup per device of each cell in such a restore. These devices are dispatched from the rebuild on, like any other whose later changes are lost. Their later exemptions and removals must be repeated.

**Tests.** `LostImportTest`; `RestoreSourceEndToEndTest.restoresACenterThatLacksARegionsImportOnlyWithEverySiteAndAnAcceptedLoss`, which had expected the region to lose the device.
