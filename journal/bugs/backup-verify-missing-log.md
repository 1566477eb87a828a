# `backup verify` accepted a backup that lacked a log

**Found by** an independent test of the operator's procedures.

**Symptom.** A `backup.json` without one of a region's two logs was called intact.

**Cause.** The command checked only the listed archives.

**Fix.** It checks every log of each listed site, as a restore does.

**Cost.** None.

**Test.** `BackupWriterTest.refusesABackupThatLacksOneOfARegionsLogs`.
