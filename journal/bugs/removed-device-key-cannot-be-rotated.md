# A removed device's key could not be rotated

**Found by** a review of the registry.

**How it showed.** `device rotate-key` refused a removed device as unknown. Its leaked key could still upload readings from before the removal, and was valid again after a new import.

**Cause.** A rotation was sent as an enrollment, which only an owned device may get.

**Fix.** A removed device's new generation goes to its last and its earlier regions as a redirect, which enrolls nothing. Entries of version 5 are refused as before.

The first version kept the old unit's opt-out and its counter for the next import, so the region ignored a new unit's reports. Seed 149 of the simulation showed that, and `forgetsTheOptOutOfARemovedUnitWithItsKey` tests it.

**Cost.** After the rotation, the unit cannot upload its remaining readings or fetch its release, so a curtailment ends with its lease. `secret status` still counts no removed device.

**Tests.** `SecretRotationTest.rotatesTheKeyOfARemovedDevice` and `rotatesARemovedDevicesKeyInEveryFormerRegionAndKeepsItRemoved`; `RestoreTest.keepsTheRotatedKeyOfARemovedDevice`.
