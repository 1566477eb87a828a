# One voter with a low disk stored none of its devices' readings

**Found by** an independent test of the fix for [full disks](readings-fill-every-disk.md).

**How it showed.** One of three voters was below its disk reserve. It stayed ready and kept 9 of 30 devices, whose readings were not stored for the whole 90 s.

**Cause.** The voter refused its own uploads. Imports fail over to another voter, but a connected device does not.

**Invariant.** A region takes readings while any ready voter has its reserve.

**Fix.** Such a voter relays its uploads as a non-voter does. It then waits for a read barrier, because imports and forwarded readings await the archiving of the entries that this node has applied.

**Cost.** If every voter is low, an upload or an import of device readings fails after the relay's timeout, and no longer at once. A single low voter still applies every entry, so its disk can fill and stop it.

**Test.** `ReadingAdmissionTest.relaysUploadsWhileTheDiskIsLowAndWaitsUntilTheyAreAppliedLocally`.
