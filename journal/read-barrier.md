# The read barrier: a quorum read, not a no-op entry

## Problem

A gateway may answer a device, or send a curtailment, only with proof that it has seen every committed cancel. Each
node needs that proof many times a second, and needs it most during a failover. Earlier research, not repeated here,
found that the linearizable reads of Ratis returned stale data from a paused, deposed leader in 2 of 5 trials.

## Options

- **No-op entry.** Append an empty entry and wait until it is applied locally.
- **Quorum read.** Ask the voters for their last entry, and wait until an entry with at least the highest (term, index)
  of a majority is applied locally.

`RaftLogBenchmark` runs both on three replicas in one JVM, with TLS and fsync, alternately, in three rounds of 1,000
after a warm-up. The machine was shared and heavily loaded, so trust the ratios more than the values.

| Design | Node | p50, ms | p99, ms | CPU of all replicas, ms |
|---|---|---|---|---|
| No-op entry | leader | 4.6, 4.2, 3.0 | 15, 14, 10 | 8.4, 5.9, 5.9 |
| No-op entry | follower | 6.6, 6.6, 4.4 | 18, 17, 13 | 8.5, 8.3, 7.0 |
| Quorum read | leader | 1.6, 1.3, 1.0 | 12, 8, 5 | 3.6, 1.8, 1.6 |
| Quorum read | follower | 2.4, 1.5, 1.1 | 14, 5, 4 | 4.2, 2.4, 1.7 |

After the leader was closed, the first quorum read completed in 16, 41, 37, 29 and 25 ms. The first commit of the next
term, which a no-op barrier would need, took 1302, 853, 1034, 610 and 709 ms. The log was idle. If a survivor holds an
entry that it does not know to be committed, a quorum read waits for the election too.

## Decision

The quorum read. It is about three times cheaper, usually keeps devices served through an election, does not slow down
with the disk, and adds nothing to the log, so the question of barriers driving snapshots disappears. The no-op remains
as the one entry with which a starting node proves that it has caught up.

## One stream instead of a call per round

A profile of 15 nodes on 8 cores showed the fixed cost of Raft's messages as the largest item. Status requests now share
one long-lived gRPC call per peer, and a round needs fewer timers. In one later run, the CPU per barrier was 2.0, 1.8
and 1.7 ms on the leader and 1.5, 1.6 and 1.3 ms on a follower, against the table above. The runs did not alternate and
the machine's load differed, so the gain is probable, not established.

## Asking a bare majority

A round used to ask every voter. It now asks those that formed the previous majority, and the others after 20 ms or in every 16th
round. That halves the messages of three voters, and costs 20 ms once when a preferred voter fails. [control-path.md](control-path.md)
has the CPU figures.

## Details that the idea needs

- Only voters that have caught up since their start count. A rolled-back voter would report too short a log.
- A call joins the next round, never the running one, whose replies may be older than the call.
- If the wait applies a membership change, the round is repeated with the new voters.
- Followers must learn of a commit at once. Ratis does that with a metadata entry after each commit, which is a second
  entry and a second fsync; without it, followers wait for a heartbeat (250 ms). `FollowerAppender` sends a heartbeat as
  soon as there is an unannounced commit.

## A test that could not fail

The first regression test closed both followers and then expected the leader's barrier to fail. It also passed when we
replaced the barrier with a check of `isLeader`: closing takes 2 s, by which time the leader had stepped down. The test
now starts the barrier as soon as the followers stop answering, and fails with that mutation.
