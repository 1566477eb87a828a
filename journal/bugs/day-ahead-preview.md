# Tomorrow's preview omitted the devices that rest today

**Found by** an independent test of dispatch, on real processes.

**Symptom.** After an event under a program with a rest of 12 hours, a preview for the next day showed 0.019 instead of 0.194 MW, and the creation was refused.

**Cause.** Every quote used the cached survey, which has the devices that are eligible now.

**Fix.** A quote for an event that selects later scans its scope with the eligibility of that time: rests, the ends of running events, and a season's start.
The event's rounds report that capacity until they select, so its shares and its shortfall agree with the preview.

The first version dropped the devices of events that would still run, and ignored their holdouts. An independent test got a quote of 80 devices for
an event that then got 10. The forecast now keeps the use counts and holdouts of those events, as the selection does
(`TargetHoldTest.quotesALaterEventWithTheHoldoutOfAnEventThatWillStillRun`).

**Cost.** Such a quote scans the scope instead of reading the cache. An event that begins within 5 minutes still reads the cache.

**Test.** `TargetHoldTest.quotesALaterEventWithTheDevicesThatWillBeEligibleThen`.
