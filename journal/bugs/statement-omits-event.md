# A statement omitted an event of its period

**Found by** an independent test of results. North cancelled an event before the period began, and south ran it. The statement had 0 Wh for south's 108, and said that the event had no result.

**Cause.** The period was chosen by the first region's window, which in a region that never ran the event is the time of its cancel. The list of omissions used the event's own start.

**Fix.** Both use the event's start. For an event that the center does not list, the earliest window that is not empty serves. The next statement of a series adds an omitted event as an adjustment. It costs nothing.

**Test.** `SeveralRegionsTest.settlesAnEventInItsPeriodAlthoughOneRegionCancelledItEarlier`.
