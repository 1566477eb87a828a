# An exemption was listed as in force while its region was cut off

**Found by** an independent test of the connectors. A vendor curtailed a water heater and stopped polling, so its exemption was `pending`. Once the region was cut off, the list and the console showed it as in force.
A region's own list did so without any fault.

**Cause.** The list took no answer for a release, whereas the request took it for none. Each had its own default. A region's list made no check.

**Fix.** Requests and lists, at the center and at a region, share one rule in `EquipmentQuery`: equipment of a region that does not answer is unreleased.

**Cost.** While a region is unreachable, old exemptions of its chargers and vendors' devices are listed as pending too. The center does not store which releases were confirmed.
A page of a region's list waits up to 3 s for each unreachable region that recently had one of its devices, or has a member of their groups.

**Test.** `ExemptionListEndToEndTest`, and `ConnectorEndToEndTest.keepsAnExemptionPendingUntilItsReleaseIsConfirmed`.
