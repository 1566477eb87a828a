# Credentials named the destination of a pending move

**Found by** the deterministic simulation, whose workload then avoided the case.

**Symptom.** Credentials that were exported during a pending move had the destination's nodes. If a restore of the center lost the move, those nodes never knew the device.

**Cause.** The export took the device's final region.

**Fix.** It takes the present owner, which redirects the device if the move completes. `--region` still selects by the final region. The simulation now installs
credentials at any time.

**Cost.** One redirect.

**Test.** `CredentialExportTest`.
