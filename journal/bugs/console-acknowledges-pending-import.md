# The console called a pending medical list acknowledged

**Found by** an independent test of the console with a vendor's cloud that was down. It was a regression of 98b9ca37, and in no release.

**Symptom.** The notice said "acknowledged" while the API answered `pending` and a listed home's water heater was still curtailed.

**Cause.** The console inferred the outcome from a region's `state` and `pending_change_count`, which do not count unreleased equipment.
A device's page likewise showed "In force" for every exemption in its status, which has no outcome. The other notices already took theirs from the API.

**Fix.** The notice replays the import under its key, and shows only that answer. A device's page says "Stored in the region".

**Cost.** The browser sends the file again every 10 s while the notice is pending, unless all pending regions are cut off.

**Tests.** `ConsoleRecordsTest.keepsTheNoticeOfAnImportPendingUntilAReplayIsAcknowledged` and `resolvesTheNoticeOfAnImportAndTheForecastWhenARegionReturns`.
