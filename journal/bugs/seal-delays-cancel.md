# Sealing a large event delayed another event's cancel

**Found by** the benchmark of [sealed events](../sealed-events.md): a seal occupied the control log's apply thread for 44 to 74 ms per 540,000 devices, and for 320 ms at a process's first. Cancels and read barriers wait for that thread.

**Cause.** The leader sealed an event as soon as its rebound was over, whatever else was running.

**Fix.** An event of 10,000 devices or more is sealed only while no other event has commanded a device that may still hold its command. If more than four such events wait, the oldest is sealed anyway, which bounds the heap.

**Not fixed.** A region that always has a running event therefore still has these delays, and so has a new event that arrives during a seal. Writing the pages off the apply thread would end both,
but a snapshot would then have to wait for that thread, or hold a half-written event. We did not build that for a delay of under a second.

**Cost.** Up to four finished events stay in the heap longer, at about 10 MB for four hours of 2M devices.

**Test.** `SealTimingTest`.
