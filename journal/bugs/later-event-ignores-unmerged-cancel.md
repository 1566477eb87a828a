# A standing OpenADR event shed again after every region had cancelled it

**Found by** a review of the fixes, and reproduced in a test of the center.

**How it showed.** The only region cancelled an event. The center created `ID-2` before it had merged that cancel, and the region ran it.

**Cause.** The center waited for the merge only before a shed's start, and only for a schedule. An amendment never waited.

**Fix.** After the quotes for a later event, the center asks the regions of the last one for their unmerged cancels, and refuses it if each has cancelled. A cut-off region cannot be asked, and is left out of the new event.

**Cost.** One more call to a region for each later event. If that fails, the request gets 503.

**Test.** `StandingEventTest.createsNoLaterEventAfterARegionsCancelThatIsNotMerged`.
