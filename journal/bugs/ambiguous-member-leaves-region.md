# An exempt device with an ambiguous group lost its protection at its move or removal

**Found by** an independent test of the connectors through an upgrade. 44df8a5a has it too.

**Symptom.** Devices had changed their connector on 44df8a5a, and stayed in their former OpenADR vendor's groups. They were exempted after the upgrade, and then moved or removed. The next event curtailed 5 of 6 of those homes.

**Cause.** [The rule for ambiguous groups](upgrade-window-curtails-exempt-home.md) considered only devices that the region owns, both for selection and for an exemption's outcome.

**Fix.** A device that the region does not own counts as restricted for all groups of its ambiguous name, as it already did for its own group.
Giving an exempt device former groups at its departure was the alternative. It would miss an exemption or opt-out that is added afterwards.

**Cost.** Such a device excludes an unrelated vendor's group of the same name in the region that it left, even if it is not exempt. An import without its `vendor_group` ends that.

**Tests.** `DividedGroupTest.excludesAGroupOfTheSameNameAfterAnExemptDeviceHasLeftTheRegion`, and `EquipmentReleasesTest.countsADeviceWithAnAmbiguousGroupWhileAnotherConnectorsGroupOfItsNameIsCurtailed`.
