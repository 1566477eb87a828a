# A rotation after a restore issued a revoked key

**Found by** an independent test of the operator's tools.

**Symptom.** After the center and a region were restored, `rotate-key` returned a key that had been issued and revoked since the backup.

**Cause.** A key is a function of its generation, and the rotation added 1 to the backup's.

**Fix.** On a center that has been restored, a rotation continues at least at the number of hours since 1970, within the newest secret's
million generations. A finer unit would not fit that range. A key can still repeat if both sites are lost a second time, after more
rotations of one device than hours have passed.

**Cost.** Generations are large after a restore.

**Test.** `BackupEndToEndTest`.
