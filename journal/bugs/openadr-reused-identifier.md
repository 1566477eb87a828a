# A polled event with a reused identifier was dropped silently

**Found by** an independent test of input documents.

**How it showed.** A server lost its state and numbered its events from 0 again. Its next event was neither dispatched nor counted.

**Cause.** It was taken for an amendment, whose "now" was the first event's start.

**Fix.** The center stores `createdDateTime`. A later one makes a new event if the earlier one has ended or its server has cancelled it, and
otherwise an amendment with a new "now". After an operator's cancel it is refused and counted, so that a server that rewrites that time revives nothing.

**What failed.** The first fix asked the server only for unfinished events. So it never recorded a deletion after an operator's cancel, and an
independent test found that identifier refused for good. A poll now also asks for an unlisted event that only an operator has cancelled.

**Cost.** One request per poll for each such event, until its server cancels or deletes it. One stored field. An event whose last revision is from before the upgrade lacks it, so its identifier's reuse still goes unnoticed.

**Tests.** `PollingTest.dispatchesANewEventThatHasTheIdentifierOfAnEndedOne` and
`dispatchesAReusedIdentifierAfterAnOperatorsCancelAndTheServersDeletion`.
