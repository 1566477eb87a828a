# A charger without a composite schedule got a limit above its default

**Found by** a reading of the code against the rule that Gridshed never exceeds a limit that it did not set.

**Symptom.** A default of 0 A that began during a lease was overridden by 10 A. A suspended charger that connected only after the release of a move or rebuild was not resumed.

**Cause.** Without `GetCompositeSchedule`, the connector guessed the other limits from the last power, and the cause of a suspension from the release's event.

**Fix.** The guesses are deleted. Such a charger is curtailed only to 0 A, which raises nothing, and only if the operator lists its model. Otherwise it is excluded with a reason. Each connection asks for the schedule once before any event.
If one that may have been paused stays suspended, it gets 6 A until it charges.

**Cost.** An unlisted model without a schedule is no longer curtailed, and neither is the example charger of 44df8a5a until it is listed.

**What failed.** The first version never resumed such a charger, since any limit that resumes it can exceed a default. An independent test of the fix upgraded while 44df8a5a probed five at 0 A, and all stayed without charge.

**Open.** A stuck charger and one whose default is 0 A send the same messages, so no rule resumes the first and leaves the second alone. The second gets 6 A for a few seconds after a pause and at a connect.
Only excluding every charger without a schedule avoids both. A removed one whose state waits behind an unacknowledged sample is not resumed, because it would be limited for a minute although it charges.

**Tests.** `ForeignLimitsTest.raisesNoLaterDefaultOfAChargerWithoutACompositeSchedule` and `onlyPausesAChargerWithoutACompositeSchedule`. `ChargerQuirkTest.resumesAnUnlistedChargerWithoutAScheduleThatStillHasAPause` and
`resumesAChargerThatConnectsOnlyAfterAReleaseWithoutAnEvent`. `ForeignLimitsTest.sendsNoResumingLimitToAChargerWithoutACompositeSchedule` is expected to fail.

**Changed tests.** `limitsMetersAndReleasesTheCharger` and `repeatsALimitThatWasIgnoredAfterAPause` required a curtailment to 10 A on such a charger. The first now pauses it, and the second uses one with a schedule.
`sendsOneResumingLimitAfterAReconnectAndKeepsTheDefault` uses a listed model, and no event. `INVALID_CONFIGURATION_JSON` also corrupted the composite schedule, and had passed through the guess; it now corrupts only the configuration.
