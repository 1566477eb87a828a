# Moved devices dropped their readings behind a full outbox

**Found by** a review of the journal. Once 256 MiB waited for an unreachable region, about 350,000 full buffers, further uploads were deferred, and the devices dropped them after 48 hours.

**Cause.** The outbox is in the heap and in the snapshot's state, so it must be small.

**Fix.** Beyond half of that size, the readings go into the region's own store, and the outbox holds the device and the range, about 10 bytes per chunk. The forwarder reads them back. That
[was unsafe](../moved-readings.md#options) until results began to exclude the intervals of other regions. A higher limit would only have moved the loss, and needs 1.4 GB of heap for a region of 1.8M devices.

**Cost.** Such an upload needs two commits, and its delivery reads a block of the store per chunk. We did not measure either. A conflicting second value is not forwarded.

**Test.** `ReadingForwardingTest.takesTheReadingsOfAMovedDeviceBehindThoseOfHalfAMillionOthers`.
