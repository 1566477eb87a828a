# A charger without a composite schedule got a limit above its default

**Found by** a reading of the code against the rule that Gridshed never exceeds a limit that it did not set.

**Symptom.** A default of 0 A that began during a lease was overridden by 10 A. After an event, a charger that its own default held at 0 A got 6 A on each connection. One that connected only after the release of a move or rebuild was not resumed.

**Cause.** Without `GetCompositeSchedule`, the connector guessed the other limits from the last power, and the cause of a suspension from the release's event.

**Fix.** The guesses are deleted. Such a charger gets only 0 A, which raises nothing, and only if the operator lists its model. Otherwise it is excluded with a reason. Each connection asks for the schedule once before any event.

**Cost.** An unlisted model without a schedule is no longer curtailed, and neither is the example charger of 44df8a5a until it is listed. A model that is listed although it stays suspended after 0 A is not resumed: any limit that resumes it can exceed a default.

**What failed.** The first version never resumed such a charger. An independent test of the fix upgraded while 44df8a5a probed five at 0 A, and all stayed without charge.
An unlisted charger that connects with the connector's profile now gets 6 A until it charges. That happens once, after an upgrade or the model's removal from the list, and can exceed only a default of 0 A.

**Tests.** `ChargerQuirkTest.resumesAnUnlistedChargerWithoutAScheduleThatStillHasAPause`, `ForeignLimitsTest.raisesNoLaterDefaultOfAChargerWithoutACompositeSchedule`, `onlyPausesAChargerWithoutACompositeSchedule` and `sendsNoResumingLimitToAChargerWithoutACompositeSchedule`.

**Changed tests.** Four tests of `ChargerQuirkTest` required a limit above 0 A on such a charger; they now use one with a schedule. `INVALID_CONFIGURATION_JSON` also corrupted the composite schedule, and had passed through the guess. It now corrupts only the configuration.
