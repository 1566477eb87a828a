# Fault audit with five voters and corrupt disks

## Problem

Production cells have five voters, but the [earlier audit](fault-audit.md) had three, corrupted no disk, and ran few registry operations.
A model that had written none of the code recorded what clients sent and received while machines failed, and checked that record against
P1 to P10 of [guarantees.md](../docs/reference/guarantees.md) and these promises of the other documents:

| Document | Promise |
|---|---|
| [registry.md](../docs/tasks/devices.md), [shadows.md](../docs/internals/shadows.md) | An exemption follows its device through imports, moves and re-enrollment. A removal at a region uncovers only that region's devices. A removal leaves other exemptions. Concurrent imports of different columns all take effect. A rotated key is revoked. A device is in one region. |
| [api.md](../docs/reference/api.md) | Any node shows every acknowledged change. A repeated request takes effect once, and a refused one never. No response has status 500. |
| [results.md](../docs/reference/results.md) | A version reads the same through every node. An interval counts for one of the events that share a device. |
| [replication.md](../docs/internals/replication.md), [runbooks.md](../docs/tasks/runbooks.md) | Four of five voters recover a cell. A torn write is discarded. A node with other damage exits, and recovers on an empty directory. |

## Setup

A center of three voters and two regions of five, one node per 2-core virtual machine, and 100,000 devices on an 8-core one. Regions hold 65% and
35% of them, 2% use MQTT, links lose 5% each way, and a reading covers 15 s. Another 180,000 devices are enrolled and never connect; their import causes
snapshots. A run is 720 s, with faults in about the first 600.

The scenario has the earlier audit's timeline, with priorities from 30 to 95, so that up to six events overlap and emergencies take other events' devices.
A second operator started one of these workflows every 4 s, repeated each request on random nodes until it was acknowledged, and read devices back through
every node of the center and of their region:

- Exempt homes; then, in random order, import another `home_id`, move the devices, and remove and re-enroll them.
- Import, exempt and import again without waiting for the region. Import devices into an exempt home, and out of it.
- Exempt devices of both regions, remove the exemption at one, and move the other's devices there.
- Twenty overlapping exemptions from ten threads, of which half are removed. Import a medical list, then move its devices.
- Rotate keys, half of them after a move. Import three columns at once.

It also read events, version lists and pages of rows through each node every second, and kept requesting versions. A node forwards a read of results to
the voter that answered it last, so this covers every route, but not necessarily every replica.

`server-faults.jsonl` was built as before, from each machine's own record and its UDP probes. The second operator's moves were appended to `operator.jsonl`;
without them the P7 checker misses the readings of those devices. A site had one damaged disk at a time, except that a torn write could be on all at once.
Of the faults on one process, 60% were aimed at a log's leader. The harness depends on the machines' fault injection, and is not in the repository.

## Faults

| Fault | Run 1: 70001d3, seed 50811 | Run 2: 66ee74a, seed 50822 | Run 3: 9882b19, seed 50833 |
|---|---|---|---|
| Power loss that drops unsynced writes: one node | 6 | 3 | 5 |
| The same, a whole cell; the whole center | 2; 1 | 2; 1 | 2; 1 |
| The same, all 13 nodes at once | 2 | 2 | 2 |
| `SIGKILL` | 46 | 38 | 45 |
| Pause of 2 to 14 s | 19 | 15 | 20 |
| Clock step of 2, 30 or 600 s, either way | 10 | 8 | 11 |
| Full disk; slow disk | 10; 2 | 8; 2 | 8; 2 |
| Partition: one-way; two-way | 2; 3 | 2; 2 | 3; 3 |
| **All of these** | **103** | **83** | **102** |
| After a crash: a partial write behind the last entry of each log | 23 | 25 | 23 |
| The last entry of each log cut short | 3 | 3 | 2 |
| A flipped byte: in a segment; in a snapshot | 6; 8 | 4; 5 | 6; 6 |
| An empty disk; an old disk | 2; 5 | 4; 7 | 3; 7 |
| **Damaged disks** | **47** | **48** | **47** |

Each of the 35 flipped bytes stopped its node, which then recovered on an empty directory. Three were in a readings log. No torn write stopped a node.
In each run a cell recovered from a power loss with four voters. In run 3, a region's node was ready 31 s (north) or 35 s (south) after its start in the median.

## Results

No server violated P1 to P10. Run 3 is after the fixes of findings 1 to 5.

| `history check`, with the fault record | Cases in run 1 | Run 2 | Run 3 | Violations |
|---|---|---|---|---|
| P1 | 1,785,303 | 1,369,854 | 1,876,511 | 0 |
| P2 | 7,608,375 | 6,601,521 | 7,736,874 | 0 |
| P3 | 2,588 | 2,726 | 2,299 | 0 |
| P4 | 894,426 | 286,548 | 194,944 | 0 |
| P5 | 6,827,029 | 5,779,923 | 7,642,603 | 0 |
| P6 | 103,123 | 94,232 | 100,503 | 0 |
| P7 | 1,027,257 | 848,797 | 1,290,817 | 35 false reports in run 2: finding 4 |
| P8 | 949 | 1,673 | 1,004 | 0 |
| P9 | 4 | 8 | **0** | 0 |
| P10 | 15 | 15 | 11 | 0 |
| Scope | 3,479,338 | 3,099,614 | 4,244,686 | 0 |

Run 3 leaves P9 `UNTESTED`, because the checker demands nothing near a restart. Its rounds show that the cut-off region ran one every 10 s until its power
loss. Without the fault record and the second operator's moves, the runs show 8, 328 and 238 reports of P7, and 0, 1 and 1 of P4.

| Second checker | Cases in run 2 | Run 3 | Failures |
|---|---|---|---|
| A workflow finishes | 140 | 140 | 0 |
| A device has the expected region, exemptions, key generation and columns | 5,056 | 4,783 | 0 |
| An exempt device is sent no curtailment and applies none | 17,164 | 19,788 | 0 |
| A revoked key stores no later reading | 615 | 553 | 0 |
| A node's event list shows every change acknowledged before the read | 234,759 | 170,866 | 0 |
| A list of versions is a prefix of the longest, and never shrinks | 4,503 | 3,305 | 0 |
| A page has the same bytes at every read | 1,574 | 822 | 0 |
| An interval of a device counts for one event | 302,107 | 465,217 | 0 |
| An acknowledged reading is stored; moved devices are skipped | 1,406,538 | 1,017,042 | 0 |
| The stored energy equals the acknowledged energy | 154,728 | 74,037 | 0 |
| No online device is curtailed at the end | 94,820 | 94,778 | 1 in run 2, whose link had returned about 1 s earlier |
| No response has status 500 | 52,808 | 54,674 | **1 in run 3**: finding 9 |
| Every node is ready at the end | 13 | 13 | **1 in run 3**, ready 20 s later: finding 7 |

In run 1 the second operator did not repeat a busy import (finding 3), so 73 workflows stopped midway, and 318 devices that they had removed stayed removed.
Its other checks had no failure.

## Findings

| # | Finding | Found by | State |
|---|---|---|---|
| 1 | The runbook required ready peers before a corrupt node is emptied. After a power loss on three voters, they wait for that node. | Run 1 | The runbook is corrected. |
| 2 | A corrupt readings log exits with status 70, where the runbook said 1. | Run 1 | The runbook is corrected. |
| 3 | A second import on a node was answered as finally refused. | Run 1 | It gets status 429. |
| 4 | The P7 checker required the whole window of a late stratum. The proofs of all 35 devices had every reading. | Run 2 | Fixed in fb3fd270. The auditor reviewed it: the start that a server claims is bounded by the device's first round. |
| 5 | A leader sent its corrupt snapshot. The emptied node then failed at every start, and the leader looked healthy. | Flipping bytes on a running leader after run 2 | Fixed in 006a43f3, with a test in `SnapshotTest`. Not repeated on separate machines. |
| 6 | An emptied voter exited with status 70 while it awaited its snapshot: 3 exits in 15 recoveries, and none in the 29 of the earlier runs. By reading Ratis, it has no configuration yet, stands for election when its leader is silent, and shuts down on `NOT_IN_CONF`. | Run 3 | Fixed: [snapshot-transfer.md](snapshot-transfer.md). |
| 7 | After an interrupted snapshot transfer, the leader sends that node nothing for 120 s. Its thread waits in `StreamObserverWithTimeout.acquire`, for the request timeout of 15 s times 8 outstanding chunks. | Run 3, a thread dump | Fixed there too. |
| 8 | One snapshot installation failed with `NoSuchFileException` on `raft-meta.conf.tmp`, probably from two writers of that file. Finding 7 followed. | Run 3 | Fixed there too. |
| 9 | `SiteClient` does not try another node after `UNKNOWN: channel closed`, which a killed peer can cause. The request got status 500. | Run 3 | Fixed, with a test in `SiteClientTest`. |

Findings 6 to 8 delay the return of redundancy, and gave no wrong answer. The first guess was that 006a43f3 had caused them, and that the wait of finding 7 had no end.
The wait ended, and by reading, the causes are older. Findings 6 and 8 were not reproduced.

## Noticed and not changed

- With bytes flipped in two running voters' result files, all 136 page reads were right. The nodes stayed ready, and the log named no file.
- A changed `raft-meta.conf` stops its node with an `IllegalStateException` that has no message.
- A client that disconnects during a page of rows causes an error with a stack trace in the log.
- `history check` takes two impaired nodes as a possible loss of the quorum, also with five voters, so it demanded little progress in these runs.
- Not tested: backup, restore, rebuild and membership changes under load; a suspended machine; a device that uses its rotated key.
