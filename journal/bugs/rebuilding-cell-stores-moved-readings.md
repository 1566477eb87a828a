# A cell that was being rebuilt stored a moved device's earlier readings as its own

**Found by** the deterministic simulation, at seed 900451 of 3f2db61b.

**How it showed.** A device moved from north to south at 191 s. South was lost, and rebuilt empty. The device's reading of 120 s ended up in the stores of both regions. Had north not
received it before, it would have been only in south's store, where no event credits it.

**Cause.** A rebuild delivers the devices first, and their moves in a later entry, here 2 s later. In between, the cell took itself for the owner at all times, and acknowledged the upload.

**Fix.** The gateway defers uploads until the rebuild is complete, as the service for forwarded readings already did. Imports and corrections get status 503 until then.

**Cost.** Readings stay on their devices for the length of a rebuild, and a file must be sent again after it.

**Tests.** `DepartedDeviceTest.acknowledgesReadingsOnlyAfterARebuildHasFinished` and `ReadingForwardingTest.takesNoFileDuringARebuild` failed without the fix.
