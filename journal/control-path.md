# From the operator's request to the first push

## Problem

No push leaves before the request has passed the center, each region's log and the planner. With round trips of up to 40 ms, the
floor is 60 ms for an event (a quote and a delivery) and 20 ms for a cancel, plus three commits or two. We did not know the real
figure, so each stage now logs a `stage=` line at level DEBUG, and reports have `worst_region_first_applied_s`.

All figures are from one 8-core AMD EPYC virtual machine. With 15 processes and the simulator it is oversubscribed, and waking a
thread costs 200-300 µs of CPU time there.

## Stages

Milliseconds since the send, for the last node to reach each stage. 5M devices were enrolled and 200,000 online, so a round
selected 56,000. One run per column.

| Stage | First event, before | First event, after | Second event | Cancel |
|---|---|---|---|---|
| The center has the request | 51 | 76, 38 | 6 | 9 |
| Quotes | 112 | 143, 110 | 59 | |
| Committed at the center | 187 | 172, 130 | 72 | 24 |
| Specification applied in the regions | 449 | 267, 226 | 130 | 83 |
| First round planned | 486 | 283, 256 | 146 | |
| First round applied | 864 | 528, 410 | 234 | |

The earlier warm-up planned rounds but never applied one, so the first event loaded and interpreted the whole state machine on
every node. `DispatchWarmUp` now runs eight events through a private region of up to 40,000 synthetic devices.

After 30 idle minutes with 200,000 devices, the first round was applied everywhere after 260 ms, and a second event's after 195 ms.
No election had started in that time.

## A full region

`DispatchStudy first-round peak 1800000` selects 504,000 devices. Three alternating runs with a pre-touched heap, in milliseconds:

| Step | Before | After | Change |
|---|---|---|---|
| Plan | 86, 65, 72 | 36, 32, 23 | The shuffle runs in blocks, so that its cache misses overlap |
| Apply | 51, 53, 62 | 32, 35, 36 | Without duration limits, devices are not grouped by limit |
| Apply a cancel | 16, 16, 18 | 18, 17, 16 | None |

With 5M devices in the region the three steps take 60-75, 41-44 and 23-25 ms. Our first comparison used a fresh 12 GB heap and gave
up to three times these values, probably for the first touch of its pages.

The entry is 0.53 bytes per device of the region, three quarters of it the strata, and the leader sends it to every node. That
grows with the square of a region's size, since nodes grow with devices. With 5M devices on 21 nodes it fills the leader's link of
1 Gbit/s for 0.5 s. We considered three remedies and built none. The strata take 3.2 bits per device and have an entropy of about
2.8, so compression gains little. Strata in a
later entry would be lost with a leader, and barriers would wait for that entry anyway. Strata derived from the registry would
halve the entry, but every node would scan the region before its first push.

## Idle CPU

On this machine idle CPU follows the number of thread wake-ups, not the work done. Cores over all 15 processes, from
`/proc/PID/task/*/schedstat`, without the gateway's threads and the compilers. Before: 100,000 devices, 10 s. After: 200,000, 60 s.

| Threads | Before | After | Change |
|---|---|---|---|
| Round scheduler | 0.064 | 0.013 | It polls once a second while no event runs |
| Control maintenance | 0.052 | 0.025 | Every 100 ms instead of 50 |
| Control log's timer and barrier client | 0.26 | 0.17 | A tick of 250 ms; a barrier asks only the previous majority |
| Raft servers and clients, and the delay proxies | 2.0 | 0.68 | Not these changes, which left it at 2.0 in the same 10 s. The first sample lies in a wave of uploads, and the readings log's batching changed too. |
| All | 3.4 | 1.4 | |

We expected heartbeats and digests to dominate. They do not: **a commit costs several milliseconds of CPU over three nodes,
whatever its size**, and the readings log made many small ones.

Answering barrier requests on the event loop would save two wake-ups of about twelve. We wrote it and took it out: the answer
takes the log's read lock, which a slow disk can hold, and the event loop also carries heartbeats.

## Heap

A histogram of a node with 650,000 devices showed 75 MB of byte arrays. Ratis keeps its segment cache full for good, and an
import fills it: up to 48 MB in each of two logs. With 8 MB the node has 55 MB of them. Another 20-37 MB of the histogram's total
was the parallel collector's filler, which is not live. A node now holds about 55 MB plus 254 bytes per device, of which the
registry has about 84, the observations 32 and the shadows 4.

Finished events stayed in the heap until they were [sealed](sealed-events.md). Keeping their rounds in a mapped file would
bound that. We estimated that a device's status would then decode 15 ms of bitmaps for each event that selected it, and snapshots
would grow as before, so we did not build it.

## Second pass: five voters and a failover

`scenarios/control-path.yaml` with 140,000 devices in two regions, 10 and 40 ms from the center, on a quiet 32-core machine. Milliseconds from the center's receipt
until the last node has applied the entry, from the `stage=` lines. Three alternating runs, 39bdb798 against 0f59447e, which also has a faster gateway. No history had a violation.

| Request | Before | After | Floor |
|---|---|---|---|
| First event | 174, 214, 198 | 204, 142, 148 | 60 of network, and three commits |
| Later event | 168, 175, 166 | 207, 150, 130 | The same |
| Cancel (nine) | 62-80 | 52-81 | 20 of network, and two commits |
| Event, in the region whose leader loses power | 567, 642, 626 | 615, 469, 429 | 350-600 until the silence is noticed, the election, and two commits |
| The same event in the other region | 163, 147, 139 | 139, 147, 154 | As a later event |

A commit takes 10-20 ms here, through proxies that add 1 ms. At 5 ms each the floors would be about 80 and 30 ms. From the operator's send, the first device of the worst region
applied a first event after 0.24-0.28 s, a later one after 0.14-0.21 s, and one with the failover after 0.43-0.63 s. A first event thus still spends about 0.1 s
before the center's receipt or after the apply; we have not split that. [A full region](constant-size-rounds.md#with-replication) adds about 80 ms at 1.8M devices.
The changes were measured only together:

| Finding | Change |
|---|---|
| The leader announced a commit after applying it, so followers applied a round after the leader instead of beside it | It announces first |
| The senders of Ratis lose a wake-up, which we had covered by polling every 5 or 100 ms | A signal that latches |
| A dead preferred node cost every region 120 ms of the quote | Quotes go to the next node after 50 ms |
| The survey was discarded when an event finished, and repeated up to 10 s later | It is checked every second, and repeated less often while nothing changes |

A quote needs no leader, so a failover held up no other region in any run. It would if the dead leader had left an uncommitted entry: the barrier then waits for the election.
Not built: one entry for the event and its first round, which would save one commit.

## Beside 500 feeder events

Routine rounds waited for each other's commits, and now also wait for the nodes' aggregates. Four run at once if their scopes are disjoint. A new emergency's
round starts beside them, and no other starts until it has committed. The center reviews the shares of 32 events per round trip, highest priority first.

A region that timed out twice on a quote was left out of an emergency, after 8 s. A quote proves a quorum and gives a capacity. A status call proves the quorum too, and now carries
the capacity that the region quotes after each survey. An emergency of the whole region uses it after 150 ms. A region that answers neither is left out as before.

On one region of 60,000 devices, on real processes at a load average of 50-100, an emergency's status showed assigned devices after 0.06-0.15 s without other events, and after
0.04-0.09 s beside 500 running ones (seven trials each). `PassBenchmark 1800000 500` gives 17-48 ms for its quote and 59-105 ms for its first round, against 13-37 and 121-278 ms before.
