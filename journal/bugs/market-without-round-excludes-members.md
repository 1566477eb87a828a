# A market excluded members where the event had no round

**Found by** the black-box test, once it bounded an export's shares by the devices' own records.

**How it showed.** An event was cancelled after 5 s, before one region's first round. There, each member that any event had curtailed in the last 3 hours had no measured interval.

**Cause.** An unselected member leaves the measurement for good if an event that had not finished by the survey curtails it. Without a round, the survey's time was 0.

**Fix.** The window's start stands in for a missing survey.

**Cost.** None.

**Test.** `ResourceMembersTest.measuresAMemberOfAFinishedEventIfTheRegionHadNoRound`.
