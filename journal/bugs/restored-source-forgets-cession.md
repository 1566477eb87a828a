# A restored or rebuilt region forgot that it had ceded the interval of a move

**Found by** the deterministic simulation, seed 1002557 of 091f13dc: a reading counted in both regions' stores.

**Cause.** The center restores the times of moves, but the [handover](interval-of-move-unpaid.md) was in the lost log. The source took the interval for its own. It sent no copy of the reading to the
destination, which had taken the interval over, and nothing kept it from crediting its own copy. No result of that seed paid twice.

**Fix.** `LostHandovers` gives each release in the log gap a handover, from the events that the cell still has. It cedes the interval unless one of them has the device and ends after the interval's start, or an earlier owner's lease can reach it.
A cession only ever stops the source from paying, and the destination goes by its own handover, so the two cannot both pay because of it.

**Cost.** About 30 bytes for each such move, as for any other.

**What remains.** If the backup has the device in an event that was ended early after the backup, the source claims an interval that the lost cell had ceded. It sends no copy, so only a device that uploads to both regions can be counted by both.
Keeping each claim at the center would close that, unless the center is lost too, as in this seed. It was not built.

**Tests.** `ReadingForwardingTest.forwardsAnIntervalThatWasTakenOverFromARebuiltSource` and the test after it.
