# The old center answers with status 500 during an upgrade

**Found by** an audit of the upgrade on real processes.

**Symptom.** With a region upgraded, the center of 44df8a5a answered an import of readings with status 500.

**Cause.** The region lacks the services of the earlier version, and gRPC answers those with `UNIMPLEMENTED`, which a center takes for a defect.

**Fix.** A node answers every method that it lacks with `UNAVAILABLE`, and names the version as the likely reason. The caller then acts as for a cut-off site, whichever release it runs.

**Cost.** The request fails after its timeout, instead of at once.

**Tests.** `RpcAccessTest.answersACenterOfAnotherVersionAsACutOffRegionWould`, and the upgrade in `fault-tests/manual_procedures.py`.
