# The upgrade from 0.1.0 made a cell's replicas diverge

**Found by** an independent test of the operator's procedures.

## How it showed

An event had commanded its devices ahead of its start. The upgrade's first step, the backup, made one voter take a snapshot. After the upgrade
the event was cancelled, and `season_event_count` was 1 on that voter and 0 on the others. At the next round's checksum the two others exited,
and again at each start.

## Cause

0.2.0 added usage waivers. Its replay of a version 1 round made the round's devices waivable, while a version 1 snapshot that contained the same
round did not. The waiver entry then changed some replicas only. The center had the same mistake twice: a version 1 rebuild recorded
`lost_cell_revision`, and a version 1 merge of a regional exemption retained devices whose adoption was undelivered.

The fixture of 0.1.0 could not show this, since it has one replica per site and so one snapshot position.

## Fix

The obvious fix, to skip the bookkeeping for version 1 rounds, moves the bug. A cell that has run 0.2.0 can have a version 1 round, followed by a
version 3 waiver that took effect on all replicas. A replica that replays both under the new rule would differ from one with a later snapshot.

So old entries replay as under 0.2.0, and the first entry of version 4 discards the waivable sets on every replica (`Version4Migration`).
The center's two cases are gated by the entry's version, because retained devices decide which outbox items a later version 1 entry adds. That
leaves a center which ran 0.2.0, and still has such a version 1 entry after its last snapshot, with the risk described above.

Replicas whose counts 0.2.0 has already made differ do not converge by themselves. The runbook now copies the surviving node's control log to the
stopped ones. Those had applied nothing after the round, and so acknowledged nothing. In one run on real processes (0.1.0, then 0.2.0 until two voters
exited, then the copy and this release), the pending cancel reached the devices, all 300 counts agreed, and a new event ran. Copying the whole
`control-log` directory does not work: its marker names the node.

The changelog has the operator empty each follower's disk instead. An independent test of the operator's procedures found that this changed nothing if the leader's log had never been purged: the follower
replayed it from index 0, and diverged again. An empty follower now gets the leader's snapshot whenever there is one (`ErasedDiskTest`).

## Cost

Devices that an event had commanded, but that had not begun at the upgrade, stay charged if they are released before they begin.

## Tests

- `ReleasedHistoryTest` has the logs of 40 simulation seeds of each of three releases, and starts a replica from five snapshots of each. Without the fix it
  fails for 0.1.0, in the waivable sets and previous release times and nowhere else. Snapshots are not equal byte for byte, since a bitmap or column page has
  several encodings, so the test normalizes those.
- The simulation of 0.1.0 has no rebuild, so `Version1ReplayTest` has the center's two cases. Both fail without the fix.
- The finder's script passes.
