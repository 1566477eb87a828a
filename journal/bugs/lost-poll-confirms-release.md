# A lost answer to a poll acknowledges an exemption

**Found by** an independent test of the connectors.

**Symptom.** A VEN missed one answer, kept a scheduled event, and truthfully reported `RUNNING_NORMAL`. The exemption was acknowledged 17 s before the device was curtailed.

**Cause.** A built answer counted as delivered, and a normal state before the start as a release.

**Fix.** A normal state confirms a release only where the old event would have contradicted it: after a report of that curtailment, or a minute after its start and the poll. A process that has not seen the curtailment waits for a lease.

**Cost.** A release before the start is confirmed late, or not before the lease ends.

**Test.** `VtnAdapterTest.takesNoNormalStateBeforeAScheduledStartForARelease` and `takesNoNormalStateForTheReleaseOfACurtailmentThatAnEarlierProcessServed`.
