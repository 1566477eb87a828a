# A rebuilt cell did not know when it had owned a device

**Found by** the deterministic simulation, whose model then excused it, and a review of that exception.

**Symptom.** A rebuilt cell sent readings of a device's earlier stay to the wrong region, took no uploads of a removed device, and redirected a departed device
that was still curtailed without its release.

**Cause.** The center kept only each device's last move, and sent it only to the present owner. The cell had no epoch for a release either: its new one would outrank the present owner's.

**Fix.** The center keeps every move. A rebuild sends the cell its periods of ownership for each device that has moved or was removed. The cell's own periods hold before the
center's first move. Each adoption now draws two epochs, and a rebuilt source numbers its release under the lower one. A release that was pending at the rebuild
gets its history again once it is confirmed. A restored center recovers the moves from the cells.

**Rejected.** The source's old epoch with the largest index, which would break the rule that a device's index only rises. Building the history at delivery time, when it may
hold moves that are later in the outbox.

**What remains.** Of the moves that 0.2.0 made, the center has only the last, and no reserved epoch.

**Cost.** One small record per move at the center, for good.

**Test.** `SiteLossTest`: `ownsTheEarlierStayOfADeviceAfterARebuild`, `releasesADeviceThatLeftBeforeARebuild`, `ownsTheReadingsOfARemovedDeviceAfterARebuild`
and the two on a release's number and a pending move. The simulation's model has lost `hasLostOwnershipHistory`, which excused all three symptoms.
