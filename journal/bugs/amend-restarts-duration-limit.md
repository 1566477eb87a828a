# Amends restarted a duration limit, or used it up

**Found by** independent tests of steps and of faults. A region that left the scope and returned curtailed for 69 s under a limit of 40 s. After a postponed pre-cooling, 5 of 45 devices shed.

**Cause.** Every resume counted as a new occurrence. A period of pre-cooling, or of an earlier occurrence, counted as a begun curtailment.

**Fix.** A resume without a gap in the schedule continues the occurrence, with its limits, season count, ramp-in and pre-cooling. A device that has only pre-cooled takes the limit of the new begin at once, and has none after a release.

**Tests.** `EventStepsTest.keepsTheProgramLimitsOfAnOccurrenceThatAnAmendInterrupts`, `PrecoolingTest.countsTheDurationLimitFromAPostponedStart` and `AmendedEventPropertyTest`.
