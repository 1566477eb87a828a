# The manual lacked a step of a restore on new hosts, and of going back to an earlier release

**Found by** an independent test of the operator's tools, which followed the manual.

**Symptom.** A region that was restored on a new host stayed unreachable. After a migration, the `backup restore` of 44df8a5a ended with an exception. `secret rotate-backup` named no restart.

**Cause.** The bundle had a certificate for the old host name. The earlier release prefers the archive, which has the new formats.

**Fix.** The procedures name `certificate issue` and `--ignore-archive`, and the command names the restart. The earlier release cannot be changed.

**What remains.** `cluster bundle` does not compare a certificate with its node's host names; `cluster status` reports the mismatch.

**Cost.** None.

**Test.** None in the suite. The independent scripts pass with these steps.
