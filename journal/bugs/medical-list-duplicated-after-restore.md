# A medical list was added twice after a restore of the center

**Found by** an independent test of the operator's tools.

**Symptom.** Importing the same list of homes again added 10 of 10 rows.

**Cause.** The recovery turned the homes' devices into named ones, so the content differed from the rows.

**Fix.** It names only the devices outside the restriction's homes, and those in `named_device_ids`.

**What failed.** The first fix dropped every device of the homes. An independent test named 18 devices and their homes, and the restored center
listed 0 devices. A cell stored one bitmap for both, so the center now sends it the named devices too.

**Cost.** Each cell stores the named devices of a restriction that also has homes. One that was sent before format version 4 lacks them:
if it is newer than the backup, the devices in its homes stay exempt but are no longer named.

**Tests.** `SiteLossTest.recoversAHomeExemptionWithoutNamingItsDevices` and `recoversTheNamedDevicesOfAnExemptionThatAlsoNamesTheirHome`.
