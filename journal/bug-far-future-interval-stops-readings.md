# Open: an agent that recorded a far-future interval records no earlier one

**Found by** reading the agent. After region time was far ahead and is reset, the device makes no readings until real time passes that interval.

**Cause.** `ReadingBuffer` takes intervals only in ascending order, so that none is used twice.

**Why it is open.** We considered rewinding the buffer when a sync's time is far behind it, and did not build it. The agent cannot tell a time that was ahead from one that is now behind.
In the second case a rewind would delete unacknowledged readings, and record wrong values for past intervals. A fix needs the region to announce its reset in the protocol.

**Test.** `ReadingsTest.recordsReadingsAfterRegionTimeReturnsFromTheNextDay`, which is expected to fail.
