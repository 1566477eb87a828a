# Nodes that could not serve reported ready

## How it showed

Independent tests showed three: a non-voter without any voter, a non-voter that a failed `set-members` had detached, and a cut-off leader that
received requests. After a cut of 60 s, that leader needed 60 s to catch up.

## Cause

A non-voter never forgets its leader. After a failed change, Ratis stops every sender that it has not marked as caught up, and it never marks that to
an added non-voter. It checks its majority only while idle. A conflict moved the sender back by one entry per reply, with a delay of 200 ms.

## Fix

A node that has heard no leader for 5 s names none, and is not ready. `LeaderSupervisor` restarts the sender to any member that has none, and steps
down when no majority has answered for four election timeouts. The sender doubles its step back at each conflict.

## Cost

A sender may resend as many matching entries as the follower has conflicting ones.

## Tests

`ImpairedLeaderTest`: `nonVoterForgetsSilentLeader`, `stepsDownWithoutMajorityWhileRequestsArrive`, `formerLeaderWithManyUncommittedEntriesCatchesUp`;
`MembershipTest.failedChangeKeepsReplicatingToNewNonVoter`.
