# A former sole voter elected itself on an empty or old disk

## How it showed

An independent comparison of the replication module with the source of Ratis 3.3.1 grew a site from one voter to three. On an empty or old disk, the
first node became a leader alone, and answered without an acknowledged exemption.

## Cause

A sole voter sends no vote request, so the vote filter never sees its candidacy. An old disk, or the early part of a replayed log, names the node as
the only voter.

## Fix

An empty node keeps the initializing flag of Ratis, and so stands for no election, until its log has reached the restart bound. A node whose disk
names it as the only voter, while `cluster.yaml` lists others, asks them before Ratis starts (`SoleVoterCheck`). If one is a voter with a newer log,
the node starts under a membership without itself, which the first append replaces.

## What failed

Rejected by reading: pausing elections in Ratis is possible only after its start, which races with the first timeout, and leaves a candidate without
an election thread.

## Cost

Such a node waits while a configured voter is silent, also if that voter was removed or is yet to be added. A current `cluster.yaml` or `log
accept-data-loss` ends the wait.

## Tests

`MembershipTest.formerSoleVoterOnOldDiskWaitsForTheOthersAndCatchesUp` and `soleVoterRestartsWhileNewVotersAwaitTheirAddition`;
`GuardTest.keepsTheInitializingFlagUntilTheLogReachesTheRestartBound`.
