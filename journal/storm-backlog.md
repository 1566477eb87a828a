# Draining a storm's backlog

## Problem

900,000 devices return within 30 s with 576 readings each, and the last reading must be durable 45 s after the first
reconnect. At 400,000 devices the slowest took 61 s, for no known reason. At 5M, 504M of 522M readings were durable after 70 s.

All runs below have one region of 450,000 devices, its three nodes and the simulator on one 8-core AMD EPYC virtual machine:
227,000 devices return with 131M readings, and the leader loses power at second 10.

## Roofline

A backlog is one datagram of 600 to 1,280 bytes, so the storm is 30,000 uploads and about 20 MB a second. At 15 µs per
exchange that is half a core. A varint decodes in about 2 ns, and each replica must see each reading once: another 0.1 core.
Larger datagrams or a faster cipher could gain nothing: the cipher is under a tenth of the backlog thread.

The time limit is a different problem. The target is a **maximum** over 900,000 devices, and a tenth of all exchanges is lost.
Among the 30,000 devices of the last second, one loses four or five in a row. So the 15 s of slack must hold about seven
timeouts, and any doubling timeout breaks it, however idle the servers are.

## The tail

Our first guess was throughput: credit, or the readings log's election. The reconnect rows showed otherwise. Half of the
devices were done 0.8 s after their link came up, and 99.9% by second 34. The report already leaves out devices whose link
fails again meanwhile. One run per row, each with the changes above it:

| Change | Link up to state, max | State to durable: p99, p99.99, max | Drain |
|---|---|---|---|
| None (c091634) | 18.6 s | 9.4, 22.8, 27.5 s | 47.2 s |
| Backlog retries every 1.5 s, not after 1.5, 3 and 6 s; the drain rate ages with wall time | 15.8 s | 5.3, 19.1, 38.1 s | 67.4 s |
| The last readings count as backlog; a returning device doubles its sync timeout every second time | about 10.5 s | 3.6, 10.5 s, not recorded | 37.5 s |

- **The second row was worse, by chance.** An interval ended during that run, so late devices had a 577th reading. It went as
  an ordinary upload, which after three losses waits for the next keepalive. That is probably the 61 s run too.
- **A retransmission without backoff needs a guard.** A node now drops a device's backlog upload while its previous one waits
  for a commit, so a slow log gets no duplicates.
- **The drain rate remembered an election.** It aged only while a commit was outstanding, and a fast log is mostly idle. We found
  this by reading the code, and did not measure it apart from the retry interval.
- **A burst inflates the round-trip estimate.** With half of the reconnects in 2 s, a first sync took 2.5 s, which sets a timeout of
  5 s. Two devices whose primary then failed needed 46 s for their upload, and the drain took 50.2 s. A device with a backlog now
  promotes its standby after one timeout, and backs off as a returning one does.

## CPU

The readings path was only about 1.4 of the storm's 6.3 cores; the rest was datagrams of syncs and of the failover. CPU samples of
the first 40 s, one run each:

| Part | One reading at a time | [Runs](reading-store.md#runs-instead-of-readings) |
|---|---|---|
| A node's flush thread | 5.5 s | 2.3 s |
| A node's backlog thread | 3.6 s | 2.8 s |
| The simulator's generation of history | 3.4 s | 1.2 s |

Raft costs per entry much more than per byte at these sizes: 5 to 10 ms over three nodes. Small batches therefore wait for
500 ms instead of 200, and 512 KiB go at once. A file import sends one batch at a time, and would have waited for every one, so
it skips the wait.

## Non-voters and the leader's link

On separate machines, with four non-voters in the region, only 97% of the backlog was durable after 70 s. The leader sent every
entry to six followers, which filled its link (about 500 Mbit/s), and commands queued behind that. Each node added to serve
devices made the drain slower.

- **A non-voter holds no readings.** It sends its entries to any voter, which proposes them. Sending only to the leader would save a
  hop, but the client would send each entry to the other voters again and again during an election. A repeated entry is harmless.
- **Entries are compressed** with Zstandard, once at the proposer. A snapshot follows 128 MiB of entries instead of 256, because
  those bytes now hold more readings to replay.

Not built: pausing credit while commands are unconfirmed. Uploads are a small share of a node's datagrams.

## Variants, at e422ba8

The same region and machine, one run each, with 0 violations. The cap applied to the one disk that all processes share.

| Scenario | Drain | Dispatch p95, p99 | Cancel p95, p99 | Link up to state, p95 |
|---|---|---|---|---|
| `storm-flood` | 39.1 s | 1.6, 2.1 s | 1.3, 1.7 s | 1.3 s |
| `storm-burst` | 37.7 s | 1.7, 2.6 s | 1.2, 2.4 s | 4.1 s |
| `storm-burst`, disk capped at 10 MiB/s | 36.2 s | 2.9, 3.9 s | 1.3, 2.1 s | 4.7 s |

The burst's first 2 s saturate the 8 cores, hence its time to state. Under the cap the dispatch was 1.2 s slower. It includes an election,
whose length varies, and an earlier pair of runs differed by 0.3 s, so we cannot say how much of that is the disk. The simulator's
readings are mostly constant and compress far better than a meter's, which flatters the capped run.
