# A bucket with Object Lock refuses every write, and exports are not durable

**Found by** a comparison with the specifications, and a review of the design.

**Symptom.** By AWS's documentation, such a bucket answers 400 to a write without a checksum. An export was renamed before any fsync.

**Cause.** Both calls were missing.

**Fix.** Each write has `Content-MD5`, and exports are synced before and after the rename.

**Cost.** One MD5 per object.

**Tests.** `ObjectStoreTest` runs with the header. Neither fault was reproduced: no server here enforces that rule, and no test cuts the power.
