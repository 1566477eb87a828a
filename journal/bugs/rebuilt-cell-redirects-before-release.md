# A rebuilt cell redirected a curtailed device without releasing it

**Found by** the deterministic simulation, in 1 of 120 seeds.

**How it showed.** A cell was restored while the move of a curtailed device was pending. The device's waiting sync was answered with a redirect as soon as the cell served,
and the device kept the lost cell's command.

**Cause.** The releases of departed devices came in `RestoreOwnership`, which the center sent after `FinishRebuild`, because a restored cell gave up those devices only then.
Between the two entries the cell served them with the sequence number of its backup, which is below that of the lost commands.

**Fix.** The center sends the departures first. A restored cell gives up a device when it gets its departure.
That alone left 1 of 200 seeds failing: the gateway also redirected during the rebuild, as soon as an earlier item had named the destination. It now answers a departed device only after the rebuild.

**Cost.** The rebuild ends one delivery later if devices have left the region. We rejected sending the departures twice, which doubles that traffic.

**Test.** `RebuiltOwnershipTest.hasTheReleaseOfADepartedDeviceBeforeItServes` failed without the fix, with a pending and with a completed move. So did `DepartedDeviceTest.redirectsOnlyAfterARebuildHasFinished`.
