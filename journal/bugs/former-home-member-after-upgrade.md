# A device that left an exempt home under 0.1.0 lost its exemption at a rebuild

**Found by** a review of the project's documented limits.

**Symptom.** It was found by reading, and reproduced on the state machines.

**Cause.** The center's entries of version 1 retain no devices, so only the cell knew the coverage.

**Fix.** Before its first entry of version 4, a cell appends an audit record for each home exemption that covers devices outside its homes.
The center merges it like any regional exemption. Retaining devices in a replay of version 1 would have made replicas differ.

**Cost.** The audit log shows these records as `add_exemption` by the principal `upgrade`.

**Test.** `Version1ReplayTest.learnsAtTheUpgradeWhichDevicesHaveLeftAnExemptHome`.
