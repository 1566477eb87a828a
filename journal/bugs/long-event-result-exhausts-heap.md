# The result of a long or postponed event stopped a region

**Found by** an independent test of results, with 8,200 devices and heaps of 2 GB. After a 7-day event, or a 3-hour event that was postponed by a week, each
readings leader in turn exited with `OutOfMemoryError`, also after a restart.

**Cause.** A page kept all baseline days of its 2,048 devices, 0.94 GB for a week, and each core computed one page. A postponement of devices that had begun made
the whole pause a part of the ramp-in, which no limit of the API bounds.

**Fix.** `PageReadings` holds a slice of the page, sized so that all its days have at most 16M readings. The rows do not depend on the slices. After a postponement by
more than an hour, the ramp-in starts at the new begin. A page of evidence had the same defect, so it is now computed row by row while it is compressed, and the center
decompresses it while it sends. It is a sequence of Zstandard frames, not a stream without a length, which the previous release could not read.

**Cost.** A long event reads some blocks of the store more than once. What devices shed before a long postponement is no longer reported as ramp-in; it was never settled.

**Tests.** `VerifierTest.loadsABoundedNumberOfReadingsForAnEventOfSevenDays`, `ResultParticipantsTest.leavesALongPostponementOutOfTheRampIn` and `ResultEncodingTest`.
