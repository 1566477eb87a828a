# A restore of the center dropped a pending cancel, and then acknowledged it

**Found by** an independent test of the operator's procedures.

**Symptom.** North had cancelled an event at its own API. A cancel at the center was then pending for south, and the center was restored. The replay was `acknowledged`, while 7 of 7 devices in south stayed curtailed.

**Cause.** North's copy had the revision of the center's cancel, but was still marked as cancelled locally. The restore took that revision for an amend, and skipped the recovery record, whose revision was no higher.

**Fix.** A recovery record's cancel is taken whatever its revision is, with the shorter of the two ramps.

**Cost.** None.

**Test.** `RecoveryRecordsTest.deliversACancelWhoseRevisionOnlyALocallyCancelledRegionHas`.
