# Three faults of a voter that awaits a snapshot

The [five-voter audit](five-voter-audit.md) found them. Each delayed the return of redundancy. Each test below failed on 39bdb798.

## An emptied voter exits

It starts without a membership, so that it can never found a group. Ratis starts its election timer at the first append without the
`initializing` flag, and the leader omits that flag, because it remembers the node as caught up. If the leader then falls silent for a second,
as it does in the next fault, the node stands for election, finds itself in no membership, and shuts down.

| Option | Verdict |
|---|---|
| Pause elections while the directory is uninitialized | Our first idea. By the source of Ratis, the pause only skips the election: the node still becomes a candidate and ends its timer. |
| Start with the configured membership | Empty nodes would depend on the vote filter alone not to found a group. |
| **Set the flag from the node's own membership** | Chosen. `InboundGuard` already cleared it for a member; now it also sets it for a non-member. |

Test: `FollowerAppendTest.emptiedVoterOutlastsSilentLeader`.

## A failed transfer stalls for 120 s

The sender takes a permit per chunk and gets it back with the reply. A failed stream returns no permit, so the sender waits for the chunk timeout,
which Ratis computes as the request timeout (15 s) times the number of permits (8). No interruption is needed: a transfer to a follower that
is down stalls too. The tests' snapshots had fewer than 8 chunks, which hid it.

Now two chunks of 2 MB may be outstanding, for 8 s. A link or disk must therefore sustain 0.5 MB/s. Interrupting or replacing the sender would
remove the remaining 8 s, but Ratis does not tell a subclass which stream failed; we did not build it.

Test: `SnapshotTest.repeatsFailedTransferOfLargeSnapshot`.

## `NoSuchFileException` for `raft-meta.conf.tmp`

Ratis writes that file in two places, without a lock: for each chunk, and when it applies the first entry of a term. A follower that is still
applying its own log when a transfer begins runs both. We found this by reading, and did not reproduce the exception. A follower now refuses chunks
until it has applied all that it knows to be committed.

Passing the membership only with the last chunk would narrow the race, but a crash just before that write would leave a snapshot without a membership.

Test: `FollowerAppendTest.refusesSnapshotWhileItAppliesEntries`.
