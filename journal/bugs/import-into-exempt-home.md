# An import into an exempt home was acknowledged too early

**Found by** the deterministic simulation, whose model was then given a tolerance of 12.3 s. An independent test of request histories showed it on real processes.

**How it showed.** The import was acknowledged in 0.4 s. A curtailment that was in transit started 5.6 s later, with a lease of 630 s.

**Cause.** `ControlLog.applyRegistryChange` waited for devices only after a restriction or a release.

**Fix.** After an enrollment, it waits in the same way for the enrolled devices that have been commanded and that a restriction covers. It reads them
from the state, not from the entry's result, so a repeated delivery waits too. `OutboxDeliverer` polls for the commit of an enrollment, so
that later changes do not queue behind that wait. The model's tolerance is gone. With
`simulator/reverts/import-into-exempt-home.patch`, the first 130 seeds did not find the bug again.

**Cost.** Such an import takes 300 ms longer, or 12.3 s if the device is offline and has a recent command. Other imports do not wait.

**Test.** `ControlLogTest.holdsRepeatedImportIntoExemptHomeUntilDeviceConfirms`.
