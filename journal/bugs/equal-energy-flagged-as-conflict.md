# An equal energy was flagged as a conflict

**Found by** an independent test of results. After an import, the device's upload of the same energies flagged every treated row and made a new version.

**Cause.** `ReadingBlock` also compared the curtailed seconds, which an import stores as 0.

**Fix.** Only the energy is compared. The flag enters a row's `input_hash`, so queries for method versions 1 and 2 keep the old comparison, and their proofs still
reproduce. It costs nothing.

**Test.** `SegmentStoreTest.agreesWithModelAtEveryCutThroughFlushMergeAndRestore`, whose model now has both rules.
