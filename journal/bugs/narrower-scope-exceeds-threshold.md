# A narrower scope exceeded the approval threshold, or waited for an approver

**Found by** a property test of the threshold, and a review of the fixes.

**How it showed.** A dispatcher dropped a region in the seconds before the center noticed its partition, and 40 MW ran under a threshold of 30. Once the center had noticed, an amend that only excluded a device type was held. So was one from a substation to its feeder.

**Cause.** The other regions got the dropped share at once, and the center's view of its links decided whether that was safe. Scopes were compared by their names alone.

**Fix.** Above the threshold, [increases wait for the decreases](../approval-bound.md#a-scope-that-moves-shares), and no narrower scope is held. The proposer compares the scopes by the directory's devices, and logs the result.

**Cost.** One more revision, and a scan of the new scope's feeders or substations.

**Tests.** `ApprovalThresholdPropertyTest`, whose random reductions now include scopes and whose center is told of no partition, and `AmendGuardTest.takesAFeederOfTheEventsSubstationAsANarrowerScope`.
