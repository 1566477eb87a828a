# An accepted loss covers readable chunks and later damage

**Found by** an independent test of the operator's procedures.

**Symptom.** After the accepted loss of one chunk of eight, an "intact" backup lacked the seven others. After a lost file was copied back by hand, its later damage passed `--verify` and `backup create`.

**Cause.** The acceptance was per file, exports and repairs stopped at a file's first bad chunk, and only a repair that replaced a chunk deleted the acceptance.

**Fix.** Damage and its acceptance are per chunk. Exports and repairs visit every chunk, and delete the acceptance of each that is readable.

**Cost.** One listing per file, and one object per lost chunk. A verification or backup deletes obsolete acceptances.

**Test.** `FileArchiveTest`.
