# An agent that recorded a far-future interval recorded no earlier one

**Found by** reading the agent. After region time was far ahead and is reset, the device made no readings until real time passed that interval.

**Cause.** `ReadingBuffer` took intervals only in ascending order, so that none is used twice.

**Fix.** Once every sync for 5 minutes has been more than an hour behind the recorded intervals, the agent deletes the buffered readings after the present, whose times are wrong, and starts again.
We had first rejected this, because the agent cannot tell a time that was ahead from one that is now behind. But region time goes back only through a reset, and the delay keeps one node's old
time from deleting readings. An announcement in the protocol would not reach a device that moves to another region meanwhile.

**Cost.** A reset still loses about 5 minutes of readings, and one by less than an hour as much as its step. Readings that the region stored under future times stay the first values of those intervals.
An implementation of `ReadingBuffer` needs `rewindReadings`.

**Tests.** `ReadingsTest.recordsReadingsAfterRegionTimeReturnsFromTheNextDay` and `reusesNoIntervalAfterBriefRepliesWithTheTimeOfThePreviousDay`.
