# A node that was interrupted while it caught up never finished, or exited

## How it showed

Independent tests of replication showed three cases. A node killed during the installation of a snapshot logged a gap at every append. An emptied
voter exited if its link failed just after the snapshot. Two voters never recovered from one empty disk.

## Cause

At a start, Ratis keeps an open segment that ends before the snapshot. A snapshot came with the leader's current membership, whose index is above the
snapshot's, so the next append removed it. And an empty node votes only after an append, which the other voter could not send without that vote.

## Fix

`StoredLog` deletes such a log at the start. A snapshot's manifest now has the membership of its index, and the leader sends that one; for an older
snapshot, the follower lowers the index. `InitializingVoter` answers vote requests until Ratis does. The restart rule's bounds make that safe for a
node that has forgotten everything. It also covers a voter that restarts under a joint membership.

The comparison with Ratis also suggested that a crash between the truncation and the rename of a closed segment leaves a file that the node refuses. Our first
test refuted that: the node starts. It fails at its next truncation, which looks for the file under the new name. A start now completes the rename.

## Cost

One more field in the manifest, which 0.2.0 ignores.

## Tests

`FollowerLogTest.truncatesAgainAfterCrashBetweenTruncationAndRename`.
`FollowerLogTest.discardsLogThatDoesNotLeadToSnapshotAtStart` and `keepsMembershipOfSnapshotAfterNextAppend`;
`MembershipTest.twoVotersRecoverFromOneEmptyDisk`.
