# An old waiver cancelled another region's charge

**Found by** the property test of program usage, once devices could be offline.

**Symptom.** A device was curtailed by an event that did not count, and by the next one after 70 s of a rest of 150 s.

**Cause.** North had selected the device for a scheduled event, released it and waived the charge. South selected it for the same event. It went offline, and was moved to north
and away again. North removed from the transfer record every charge of an event that had waived the device, and so also south's.

**Fix.** A region removes only its own charge from a transfer record, never one that the device brought.

**Test.** `OfflineUsageTest.keepsTheChargeOfAnOfflineDeviceThatPassesThroughARegionThatWaivedItEarlier`.
