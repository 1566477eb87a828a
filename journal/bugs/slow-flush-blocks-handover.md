# One slow flush kept a stalled leader for good

**Found** by `FollowerAppendTest` on an overloaded machine, where it timed out once. We first took that for a slow machine, but no node had logged any progress for 90 s.

**Cause.** A leader hands over only if a majority's last flush was prompt. A new leader whose disk stalls appends nothing more, so one flush of over 150 ms on a follower stood forever.

**Fix.** That verdict expires after 10 idle seconds. Each voter that becomes a candidate causes a no-op and then waits 3 s, so disks that are still slow show it before any handover.
The cost is one no-op per 10 s while a leader is impaired and most disks are slow.

**Test.** `leaderWithStalledDiskHandsOver` now makes the followers' first flush slow every time, and times out without the fix.
