# The feed announced a cancel that had not arrived

**Found by** an independent test of the connectors and the change feed.

**How it showed.** With a region down, 8 homes were still curtailed 70 s after their `event_cancelled`. An earlier end was announced likewise.

**Cause.** The publisher compared one notice per event with the center's desired state.

**Invariant.** What the feed says to a home follows from a revision that its region has confirmed.

**Fix.** `EventChanges` keeps a notice per region. While a revision is pending there, only the passing of the confirmed start and end is announced. Regions with the same change share one record.
Holding every announcement until all regions have confirmed was rejected, since one cut-off region would then silence the others.

**Cost.** Regions that confirm at different times give several changes of one type. An end is announced only when both the confirmed and the pending end have passed, because a confirmation can be lost.
`EventNotice` has a new field, and an open notice of the earlier format is continued.

**Changed check.** The black-box check that a cancelled event does not start now counts from the cancel's acknowledgement, and no longer from its commit: a cut-off region does start it. Without a fault the two times are equal.

**Tests.** `ChangeFeedTest.announcesACancelToARegionsHomesOnlyOnceItHasConfirmed` and `keepsTheEndOfARegionThatLacksAnEarlierOne`.
