# `device show` omitted the lease from a lost cell or a former region

**Found by** independent tests of the clients and of the console.

**How it showed.** After a rebuild, 8 of 8 offline devices stayed curtailed for up to 13 minutes, and were shown without a curtailment. So were 8 of 8 that had been moved while offline, at their new region's own API.
The center asks the former region, and was right.

**Cause.** The bound on an unknown lease only extended a curtailment that the present cell had commanded, and a cell selects no offline device.

**Fix.** An unconfirmed device is shown with that bound and no event. After a move, the bound is 15 minutes after the last release, which the device's transfer record has. After a rebuild it is 15 minutes after the rebuild.
The center prefers the former region's own record.

At first the bound after a rebuild needed an event within 15 minutes of it. Another independent test postponed the event by 2 hours, or restored both sites from a backup that preceded it, and 8 of 8 curtailed devices
were again shown without a curtailment. A new cell cannot know what the lost one commanded, so the condition is removed.

An event's `unconfirmed_release_count` had [the same omission](release-count-omits-lost-leases.md).

**Cost.** For those 15 minutes after a rebuild, offline devices that the lost cell had not selected show the bound too, also if no event ran.

**Tests.** `DeviceStatusReaderTest`: `reportsTheLeaseOfALostCellForADeviceThatItsReplacementHasNotSelected`, `reportsTheLeaseOfALostCellWithoutAnEventNearTheRebuild` and `reportsTheLeaseOfAFormerRegionOnlyForAnArrivingDeviceThatItReleasedRecently`. `CenterRegistryReaderTest`.
