# Events that a wrong time finished stayed active, and took a later event's shed

**Found by** an independent test of the operator's procedures.

**Symptom.** After `reset-time`, such events were `active` without devices or alarm. One was credited 2,096 Wh for a true 1,369, at the
expense of the event that replaced it.

**Cause.** The reset cancelled only unfinished events, and at the wrong time, so each counted as commanding until its planned end.

**Fix.** From format version 4 on, `BackdatedCancel` appends a cancel at the right time to every event that was not over then, and the
center learns of it through the audit log. Rewriting the wrong times was rejected, because published results refer to them.

**Cost.** The times in such an event's history decrease once.

**Test.** `TimeResetTest.cancelsTheEventsThatAWrongTimeFinishedAsOfTheReset`.
