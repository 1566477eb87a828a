# Rare sequences of removals, moves and restores left a reading unused, or a device that ignores its region

**Found by** the deterministic simulation. 13 of 6,000 seeds failed at 091f13dc, and 18 of 6,000 at 5a503805. After the fixes for those, 4 of 20,000 finished seeds from 1200001 failed at a889b3c2.
Each of the seven seeds below failed again at its commit, and was traced there with `simulate --seed N --trace`. Times are simulated seconds, and an interval has 60.

## A device holds a higher sequence number than its owner (1208048 at a889b3c2)

1. The center's backup at 31.4 has a pending release. North adopts the device under epoch 4 just afterwards.
2. The restored center learns from north that the move is complete. It keeps the release for south, which has applied nothing that the backup lacks.
3. South is rebuilt at 80, and confirms that release. The center completes the move again: it reserves a release epoch for south, and sends north a second adoption.
4. North skips the adoption of a device that it owns, so its state stays `(4, 45)`.
5. The device reboots at 95.6, returns to its bootstrap nodes in south, and applies the release under the reserved epoch. It ignores north's state from then on.

**Fix.** The center completes a release only while that region is releasing the device. An adoption also gives a device that is already owned a state of its epoch.

**Tests.** `RebuiltOwnershipTest.numbersTheReleaseBelowTheOwnersStateIfARestoredCenterRepeatsIt`, `OwnershipTest.renumbersAnOwnedDeviceThatIsAdoptedAgainUnderAHigherEpoch`. The first fails at f5ea7f3c.
It passes now even without both fixes, because the reserved epoch comes from the first period after the source's.

## The other seeds

Each came from a rule that [the list of ownership periods](../ownership-periods.md) has replaced.

| Seed and commit | Effect | Cause | Directed test |
|---|---|---|---|
| 1102788, 5a503805; 1207043, a889b3c2 | One and four curtailed intervals count for no event | An offline, curtailed device is removed and enrolled in the same region at least twice. By the code, the marker then names only the preceding period, and the region excludes that period's readings as those of a still earlier owner. | `MovedPaymentsTest.paysAnOfflineDeviceThatIsRemovedAndEnrolledThreeTimes` |
| 1102008, 5a503805; 1217899, a889b3c2 | No region owns a stored reading | Both backups have the device as removed. The restored center recovers no re-enrollment within one region, so the restored cell's period starts at its rebuild: 122.8 for interval 120, and after 1170 for interval 1140. | `RebuiltOwnershipTest.ownsTheTimeSinceAReenrollmentThatTheBackupsOfBothSitesLack` |
| 1219909, a889b3c2 | The owner lacks a reading | North removes the device at 161.6, and south enrolls it and takes interval 120 over at 177.1. The device uploads to north at 186.5, which learns the destination for its ceded copy only at 188.5. | `MovedPaymentsTest.paysAReadingThatARemovedDeviceUploadsToItsFormerRegion` |
| 1104802, 5a503805 | Two regions store one reading | North gets the reading of interval 60 twice. At 122 it counts as ceded, and stays. At 232 the device has returned, so the same reading is marked for south. The trace has no commits of readings, so this took a temporary print in the router. | `ReadingForwardingTest.storesAReadingInOneRegionIfItIsSentBeforeAndAfterAReturn` |

The test of the second row fails at f5ea7f3c. The other three need the new lists, so we did not run them on the old code.
