# The feed said that a cancelled event had ended

**Found by** an independent test of the core, once, on a starved machine: an event that was cancelled before its start got `event_ended` and no `event_cancelled`. It did not repeat on real processes.

**Cause.** A region confirms a cancel and reports the event's finish in separate messages. If the finish was logged first, the notice closed as ended. A unit test with that order gives the observed feed.

**Fix.** A finish before the announced end counts as the confirmation of a pending cancel.

**Test.** `ChangeFeedTest.announcesACancelWhoseFinishIsReportedBeforeItsConfirmation`.
