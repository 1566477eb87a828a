# A restart forgot which charger models had qualified

**Found by** a run of `charger-faults.yaml`.

**Symptom.** After a restart, chargers drew 6 A instead of 0 A until their probes had passed again.

**Cause.** The qualification was only in the process's memory.

**Fix.** Each model that qualifies gets a file under `connector-cache/`, named by its hash. Only its existence is read. A missing or unwritable directory costs the probes again.
The cell's log was not used: a qualification can be recomputed, and a charger names its own model, so it would let chargers grow the replicated state.

**Cost.** Processes on different machines still probe separately.

**Test.** `ChargerQuirkTest.keepsAModelQualifiedThroughARestart`.
