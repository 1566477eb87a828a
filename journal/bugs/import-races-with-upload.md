# An import counted a row that lost to a concurrent upload

**Found by** reading the import.

**Cause.** It compared its rows with the store, and then appended them. An upload could commit in between.

**Fix.** It compares them again after the commit, and reports the additional conflicts. Deciding in the state machine would put reads of the store into every replica's apply.

**Cost.** An import reads each batch's period three times instead of twice.

**Test.** `StoredHistoryTest.doesNotCountAnImportedRowThatLosesToAConcurrentUpload`.
