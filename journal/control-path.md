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

Finished events still stay in the heap ([state-growth.md](../docs/state-growth.md)). Keeping their rounds in a mapped file would
bound that. We estimated that a device's status would then decode 15 ms of bitmaps for each event that selected it, and snapshots
would grow as before, so we did not build it.
