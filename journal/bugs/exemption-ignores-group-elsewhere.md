# An exemption was acknowledged while a group still curtailed its home

**Found by** a reading of the code.

**Symptom.** A region's own API acknowledged the exemption of a member whose group another region curtailed. The center did the same if that region had yet to learn of the member.
A device that had been curtailed alone, and then joined a curtailed group, counted as released by its own earlier confirmation.

**Cause.** A region answered only for its own leases, and only for the devices and groups that it knew. A confirmation did not say under which group it was made.

**Fix.** The center and the regions' APIs send one query, which names each device's groups. A region that owns a member and does not know the device answers that it is unreleased.
For two lease durations after a change of its groups, a device is released only when those groups are.

**Cost.** Regions may call `FindUnreleasedEquipment` at each other. A local exemption of a divided group's member takes effect, but stays `pending` while the other region is unreachable. One more column.

**Tests.** `EquipmentReleasesTest.asksTheRegionOfAnotherMemberForALocalExemption`, `answersThatAGroupMayReachADeviceUntilItKnowsIt` and `countsADeviceThatWasCurtailedAloneAndThenJoinsACurtailedGroup`.
