# A non-voter that crashed during its first catch-up exited later

**Found by** an independent test of replication.

## How it showed

The node was killed during `log set-members`, restarted, and became ready. When it later heard no leader for some seconds, it exited with status 70.

## Cause

Its stored membership did not name it yet, so Ratis started it as an uninitialized follower, and never turns a follower into a listener. Once initialized, it stood
for election, found that it was no voter, and closed the server.

## Fix

`InboundGuard` keeps the initializing flag on every append to a replica that is no voter, so it never gets an election timer. This costs nothing.

## Tests

`FollowerAppendTest.nonVoterThatRestartedDuringItsFirstCatchUpOutlastsSilentLeader`. The finder's script on real processes passes.
