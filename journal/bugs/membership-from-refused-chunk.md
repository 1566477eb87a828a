# A refused snapshot chunk restored a deposed leader's membership

## How it showed

An independent comparison of the replication module with the source of Ratis 3.3.1 showed that a removed node could then elect a follower, and that an
acknowledged exemption was lost in 4 of 5 runs.

## Cause

Ratis adopts the membership in a chunk after any reply, also a refusal. Our guard compared the term only with the restart bound.

## Fix

`FollowerLog` compares the current term under the lock of Ratis, and passes a membership on only with the last chunk of a snapshot that it installs.

Ratis loses a membership in memory in two more ways, and both are fixed with it. A delayed retransmission removes every later membership although its
entry stays; that request is now acknowledged through a heartbeat. And an append that truncates conflicting entries drops the memberships that it has
just brought, which we found while reading for this fix; that request is now passed a second time.

## Cost

None known.

## Tests

`FollowerLogTest`: `ignoresMembershipInChunkOfDeposedLeader`, `keepsMembershipThroughConflictAndRetransmission`.
