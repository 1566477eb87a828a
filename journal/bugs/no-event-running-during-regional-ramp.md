# "No event running" while devices were curtailed

**Found by** independent tests of the console and of dispatch. After a cancel with a ramp at an event's only region, the center listed no unfinished event while 854 devices were curtailed.

**Cause.** `EventViews.isUnfinished` took an event that every region had cancelled as finished, although its hard end already was the end of the regional ramp.

**Fix.** Only the hard end decides. The console said the same while offline devices had missed a cancel. It now examines the cancels of the last 15 minutes among the newest
100 events, and says "Releases unconfirmed". The API's list does not include those, since it would have to wait for every region.

**Cost.** One more request per tab every 10 s.

**Tests.** `EventViewsTest.listsAnEventAsUnfinishedUntilTheEndOfALocalCancelsRamp` and `ConsoleStateTest.showsTheRampOfARegionalCancelAndThenItsUnconfirmedReleases`.
