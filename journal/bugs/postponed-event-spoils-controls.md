# Devices that a postponed event had begun to curtail stayed controls of another

**Found by** an independent test of payments, by reading. In a built history, a control that was curtailed for two minutes kept all ten intervals, which lowers the other event's baseline.

**Cause.** After a postponement by over an hour, an event's ramp-in [starts at the new begin](long-event-result-exhausts-heap.md). `IntervalOwnership` compared events only from their ramp-in on, and so missed the first curtailment.

**Fix.** A control leaves its group from such a begin on, as it does for any concurrent event. A device that was postponed before its begin stays. Treated devices keep their intervals, since the postponed event pays for none of them.

**Cost.** Results visit the changes of each later event once.

**Test.** `ResultParticipantsTest.removesAControlOnlyIfItHadBegunBeforeALongPostponement`.
