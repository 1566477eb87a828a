# `token list` failed permanently after a restore

**Found by** an independent test of the operator's procedures.

**Symptom.** Once a token from after the backup was revoked, `GET /v1/tokens` answered 500.

**Cause.** Its record has no role, and the list parsed the empty name.

**Fix.** The list leaves out such records, as it does the other tokens from after the backup. The revocation stays in force.

**Cost.** None.

**Test.** `BackupEndToEndTest`.
