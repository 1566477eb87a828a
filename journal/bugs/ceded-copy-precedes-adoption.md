# Two regions stored the interval of a move, though neither credited it

**Found by** the deterministic simulation, after [the source began to copy ceded readings](ceded-reading-stays-at-source.md): 15 of 6,000 seeds at 5a503805, such as 1100311.

**Cause.** The copy reached the destination before the adoption did. That region knew the device from an earlier stay and had no former owner to name, so it stored the reading.
No result credited it, since the region had not selected the device within the interval.

**Fix.** `ForwardedReadingService` returns a reading of a time that the region did not own to a sender that has no later adoption. It costs nothing.

**Test.** `ReadingForwardingTest.storesNoCopyOfACededIntervalThatArrivesBeforeTheAdoption`. The 15 seeds pass with the fix.
