# An exemption stayed pending for a batch group that its device had left

**Found by** an independent test of the connectors.

**Symptom.** A vendor took a device out of its group, and an import changed its connector. A later event curtailed the group without it, but its exemption stayed `pending` for up to 30 minutes.

**Cause.** The region took any curtailment of a former group for one from before the change. That holds for OpenADR, but the batch adapter follows the vendor's list, and goes on commanding the group.

**Fix.** A former batch group does not count if its members were all selected after the change and have confirmed. The adapter curtails no group in which the vendor lists a device without a curtailment.

**Cost.** None. The exemption still waits if the event had selected the group before the change, if a member has yet to confirm, or within a lease duration of a rebuild or restore.

**Test.** `EquipmentReleasesTest.countsAFormerMemberUnlessItsBatchGroupWasCurtailedAfterItsDeparture`.
