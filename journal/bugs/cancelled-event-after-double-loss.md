# A cancelled event ran again after the loss of the center and a region

**Found by** an independent test of the operator's procedures.

The backup lacked north. An event in it was cancelled later, and both sites were lost. After the restore of the center and an empty rebuild of north, the
event curtailed 20 of 60 devices. The rebuild did not ask for `--exemptions-reconciled` either.

**Cause.** Only a restored cell cancels its unfinished events. The center's recovery skipped a cell without state, and the rebuild delivered the backup's
events to it.

**Fix.** The recovery closes that region's share of every unfinished event, since no site can know whether it was cancelled there. It marks the cell
`was_lost_with_center`, for which the rebuild needs `--exemptions-reconciled`. The recovery runs before the new log exists, so no entry replays differently.

**Cost.** An event that was never cancelled must be created again for that region.

**Not covered.** If both sites are restored from one backup, an event that the center's archive has and the region's lacks is delivered again.

**Test.** `RestoreTest.restartsNoEventInARegionThatWasLostWithTheCenter`.
