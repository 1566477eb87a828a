# The upgrade curtailed exempt homes that 44df8a5a had protected

**Found by** an independent test of the connectors through the documented upgrade.

**Symptom.** Exempt members had left their OpenADR groups' connector on 44df8a5a. With the region upgraded before the center, those groups joined a running event, and 4 of 6 exempt homes were curtailed.

**Cause.** Version 5 let a restricted device exclude every connector's group of its name. A cell dropped that rule at its own checkpoint, and only the center's checkpoint replaced it with former groups.

**Fix.** Each site's checkpoint sets `has_ambiguous_group` for the devices whose group name several connectors have. The flag is part of the record, so it follows moves, rebuilds and restores, and only a change of the name clears it.
While such a device is restricted, its region selects no group of that name, releases them in the next round, and keeps the exemption `pending` until then. That also covers restrictions from after the upgrade.

**Cost.** A field of `DeviceRecord`, a packed value and a column. As on 44df8a5a, the restriction of such a device also excludes an unrelated vendor's group of the same name.

**Tests.** `AmbiguousGroupTest`, and `EquipmentReleasesTest.countsADeviceWithAnAmbiguousGroupWhileAnotherConnectorsGroupOfItsNameIsCurtailed`.
