# A medical list was added twice after a restore of the center

**Found by** an independent test of the operator's tools.

**Symptom.** Importing the same list of homes again added 10 of 10 rows.

**Cause.** The recovery turned the homes' devices into named ones, so the content differed from the rows.

**Fix.** It names only the devices outside the restriction's homes.

**Cost.** None.

**Test.** `SiteLossTest.recoversAHomeExemptionWithoutNamingItsDevices`.
