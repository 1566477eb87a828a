# An event longer than a day was a part of its own baseline

**Found by** an independent test of results: the second day of a 26-hour event was paid 10% too little, with no flag.

**Cause.** `RuleCalendar` tested only the date on which a baseline window starts. Yesterday's window of a long event ends inside the event, and any window that crosses
midnight could end on the day of another event.

**Fix.** Method version 3 skips a day whose window overlaps the event, and treats it as an event day if any date that it touches is one. A new method version was needed
because proofs and audits recompute old results from their parameters.

**Cost.** Long events have fewer eligible days.

**Tests.** `VerifierTest.takesNoBaselineFromTheEventsOwnFirstDay` and `skipsADayWhoseWindowReachesAnEventDayAfterMidnight`.
