# Refilling a voter

## Problem

Refilling an emptied voter exhausted a 1 GB heap on the leader, and then on its successor. Ratis's `StreamObserverWithTimeout` keeps each
chunk in a timeout task that it never cancels, so the heap held 8 s of the transfer. Each interruption also started the transfer over, and the
receiver verified the whole store before it answered the last chunk.

## Invariant

A sender holds one chunk. A follower gives up its log only when every file of the manifest is verified and durable.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Smaller chunks, or a shorter timeout | The heap is still the rate times the timeout: 800 MB at 100 MB/s |
| Limit the rate in Ratis's iterator | 100 MB of heap would allow 12 MB/s, or 16 hours for 700 GB. No resumption |
| Ratis only notifies, and the follower pulls | Another installation path in Ratis, which the guards of `FollowerLog` do not cover |
| **The leader copies the files by its own call, and Ratis sends only the manifest** | Terms, memberships and the installation are unchanged |

A file is identified by path, size and checksum. So a transfer resumes after a restart, and a follower links the files that its own snapshot has.
The leader no longer reads the whole snapshot in advance: it verifies a file only after the follower has found a complete copy wrong.

## Measurements

Three voters with 1 GB heaps, a store of 4 GB and 40,000 devices, on 32 cores that other work kept overloaded. Refills alternated with restarts on an intact disk.
Eight events of 10,000 devices started from 15 s after each start. No node exited.

| Run | Load average | Ready after, s | Median time to 95% confirmed, s |
|---|---|---|---|
| Restart | 82; 218; 235 | | 1.35; 2.03; 1.27 |
| Refill | 112; 298; 107 | 163; 285; 63 | 1.26; 1.23; 1.20 |
| Refill, killed at 35 s and started again | 62 | 51 from the first start | |

These times come from the event's status, and cluster at 0.4 and 1.2 s, probably because its counts are cached. They exclude a delay of seconds,
but cannot show one of 10%. That needs the simulator's history and an idle machine.

## Reach time on an idle machine

`scenarios/refill.yaml` at 1aaea3e5, on a 32-core AMD EPYC machine: three voters with 1 GB heaps, a store of 5.2 GB, and 50,000 commands per request. No node exited, and there was no violation.
Times are p95 in seconds, for requests 11, 21 and 31 s after the follower's start, and their cancels 5 s later.

| The follower started on | Events | Cancels |
|---|---|---|
| Its intact disk | 1.42, 1.34, 1.28 | 1.29, 1.26, 1.17 |
| An empty disk, first time | 1.48, 1.35, 1.32 | 1.28, 1.24, 1.20 |
| Second time | 1.36, 1.30, 1.27 | 1.24, 1.22, 1.09 |
| Third time | 1.37, 1.27, 1.15 | 1.22, 1.15, 0.68 |
| The same, 74 to 94 s after that start | 0.53, 0.56, 0.58 | 0.50, 0.52, 0.52 |

The refill adds at most 4% to a restart. The restart itself more than doubled the reach time for 35 s, because standbys waited for a primary without sessions; [that is fixed](lost-nodes.md#where-the-time-of-zone-loss-went).

**No refill of that run ended.** We had expected 52 s at 100 MB/s, and restarted the follower every 68 s, so there is only one intact restart. The last refill had installed its 6.1 GB, and was not ready when the cluster stopped after 130 s.
The transfer is serial, with two calls and an fsync per file: on a busy machine, 556 small files took 24 s. So this one probably needed just over 130 s. The scenario now has one refill, and 280 s for it; that version has not run at full size.
