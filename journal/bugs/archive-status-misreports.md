# The status of the archive fails on a bundle, and trusts the writer's clock

**Found by** an independent test of the recovery tools, and an independent test of the operator's tools.

**Symptom.** `GET /v1/archive` answered 400 on every center that ran from a bundle. A dead site whose clock was ahead stayed `current`, with `WRITTEN` in the future.

**Cause.** The status came only from the encrypted record.

**Fix.** It uses the store's time of the last object, and the record's if that is earlier. The restore's wait for silence uses the later one.

**Cost.** The center reports no index, snapshot or generation of a region's logs.

**Tests.** `ClusterArchiveTest`.

**What failed.** The first version read that time with `HeadObject`, which the manual does not require of a store. `fault-tests/archive_faults.py` found it, and a listing now supplies the time.
