# A late report ends an opt-out

**Found by** an independent test of the connectors, and a review of the known issues.

**Symptom.** After an OpenADR server's restart, delayed usage with an old `RUNNING_NORMAL` ended 20 of 20 opt-outs. A delayed sync of a device without a counter could do the same.

**Cause.** Only the process's memory had the time of an opt-out. For the cell, the last message won.

**Fix.** A connector sends each report's time as its counter, with the highest bit set, and answers the vendor only once an opt-out is committed. Between such a counter and a device's own, the later report wins, so a change of connector blocks no opt-out. An opt-out without any counter renews the device's sequence number, and only a sync with that number ends it.

**What failed.** The first idea was to accept only reports timed after the process's start. With two processes, the one with the older report would still have ended the opt-out at each sync.

**Cost.** An opt-in within 2 s of an opt-out needs another report. A device without a counter may need one more sync to opt in. If it opts out, in and out again while its opt-in is delayed, that message still ends the opt-out until the next one.

**Test.** `ConnectorHubTest.keepsAnOptOutAgainstAnOlderReportOfAnotherProcess`, `ConnectorLinkTest.endsAStoredOptOutOnlyWithALaterReport`, `UncountedOptOutTest.survivesADelayedSyncFromBeforeIt`. `followsItsLatestSync` now sends the device's present sequence number, where it sent none.
