# Devices that had returned counted as commanded

**Found by** an independent test of the console. Halfway through a ramp, it showed 578 homes to release, of which 238 were still curtailed.

**Cause.** A device stays assigned until the whole ramp or restore window has ended.

**Fix.** The status omits a device whose own time has passed. If it has not confirmed that time, it counts as an unconfirmed release.

**Tests.** `EventCountCacheTest.separatesTheDevicesWhoseTimeInARampHasPassed`.
