# A later occurrence got the ramp-in of the first

**Found by** the property test of amends, in 1 of 4,000 seeds. A cut-off region had missed an amend that brought the first occurrence forward, and then curtailed in the gap after it.

**Cause.** An occurrence that had not started was moved in place to the next one of the new schedule, with its ramp-in and pre-cooling.

**Fix.** It is moved in place only to the event's own start. Otherwise the event pauses.

**Wrong guess.** Nine other seeds failed, with a device that was exhausted without a curtailment. The test had not looked between a delivery and the next round, in which the device was curtailed. It now does.

**Tests.** `AmendedEventPropertyTest`, seed 3369.
