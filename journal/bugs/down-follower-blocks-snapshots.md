# A leader took no snapshot while a follower was down

## How it showed

Independent tests of replication and of operations both found it. The log grew without a bound, and `backup create` hung.

## Cause

A transfer holds back new snapshots, which would delete its files. Each attempt to reach the dead follower counted as progress.

## Fix

A transfer counts only once the follower has answered it. After three such transfers without success it no longer counts, so a bad link cannot hold
back snapshots either.

## Cost

A follower on a very bad link may have to start over with a newer snapshot.

## Tests

`SnapshotTest.leaderTakesSnapshotsWhileFollowerIsDown`.
