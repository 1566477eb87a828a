# Partitioned observations

## Problem

Every node sent a row for each message of each device to all other nodes, and kept observation and session arrays as long as the region.
A new node took over datagrams but none of that. With 300,000 devices, an idle node received 117 kB/s from its peers in a cell of 3 and
165 kB/s in a cell of 12, and its heap stayed at 114 MB. The leader read every device's report in every round.

## Who answers for a device

The controller adds up sums from all nodes, so each device must be in exactly one node's sum, also while nodes and devices fail over.

| Option | Verdict |
|---|---|
| The device's present primary | Rejected on paper. After a promotion two nodes claim the device, after a restart none does, and no node claims an offline device, whose lease the controller needs. |
| A hash of the device index, unrelated to sessions | Rejected on paper. Every row would cross the network twice, and a node would hold two sets of devices. |
| A partition map in the log | Rejected on paper. It needs a commit and a failure detector before a round can run. |
| **The device's highest rendezvous rank among the nodes that the query names** | Chosen. The partitions are disjoint and complete by construction, with no agreement on who is alive. Normally the answering node is the primary, and its successor the standby. |

The nodes compute the ranks themselves, so the device protocol is unchanged. A field in the sync that names the other node would not have helped released devices.

Rows still go to the second replica while nothing happens. Dropping them would save 10 bytes a message, but the primary would lose the reports that the
standby receives, which changes the controller's input, and every failover would start blind.

## Slots

Slots in order of first contact would have made a burst, which runs in device order, read about ten arrays at random. A table from device to slot would have added
a cache miss to each datagram. `DenseSlots` instead numbers a block's expected devices in order and counts bits. Neither alternative was built.

Slots are never freed. An offline device tries every node, so a long-running node drifts toward the old size until it restarts. Freeing a slot must keep its last server nonce.

## Results

One region of 300,000 devices with three voters, on one busy machine. "Before" is 45b01f51; "after" is 003de8ad with e2ab3fb7. Both ran side by side. Each figure is the
mean over the nodes, and CPU time leaves out the JIT compiler. "Event" is 30 s with a dispatch of 83,000 devices and its cancel. The heap is the smallest node's, after a full collection.

| Nodes | Idle, millicores | Event, millicores | Idle, kB/s from peers | Event, kB/s from peers | Live heap, MB |
|---|---|---|---|---|---|
| 3 | 246 → 203 | 348 → 285 | 117 → 76 | 203 → 109 | 116 → 110 |
| 6 | 242 → 221 | 261 → 217 | 154 → 63 | 270 → 64 | 114 → 85 |
| 12 | 109 → 89 | 244 → 180 | 165 → 27 | 275 → 49 | 113 → 77 |
| 3, second run | 337 → 309 | 387 → 334 | 118 → 76 | 202 → 109 | 124 → 101 |
| 6, second run | 498 → 333 | 391 → 330 | 195 → 60 | 141 → 51 | 112 → 88 |
| 12, second run | 527 → 252 | 455 → 262 | 213 → 37 | 296 → 43 | 113 → 77 |

The machine's load average varied from 13 to 170, so compare CPU time only within a row. There was no third run. Slots and routing were not measured apart:
the heap shows both, and the traffic only the routing.

With 5M devices on 30 separate machines (2f0c73e0), a non-voter had 626 MB of live heap and a voter 669 MB.

| Per node, 5M devices on 30 nodes, idle | Roofline | Measured |
|---|---|---|
| Bytes per row | About 8: 2 for the device, 2 for each time, 2 for power | 10 |
| Routing and sending about 14,000 rows a second | 3 ms/s, at two cache misses a row | 13 ms/s |
| Live heap | 0.52 GB: 92 bytes per device of the region, and 166 per own device | 0.63 GB |

The shards took 130 ms/s on that node, so the remaining factor was left.

### Control

`FieldStudy field 200000 11 11 history` prints the same figures before and after: peak 101.4%, lowest 97.0%, 30 of 30 minutes within 2%. That loop has one partition.
`PartitionedObservationsTest` requires that five partitions, or four, give a round equal to that of one.

`field-hold` ran on real processes at 003de8ad, shortened to 35 minutes, with 200,000 devices and five voters. It had 0 violations.

| Period | True shed, share of the target | Measured shed |
|---|---|---|
| 80 s from the loss of the leader and, 5 s later, of a follower | 98.6-98.9% | 99.6-99.9% |
| Minutes 10 to 17 of the event, with those losses and both restarts | 98.4-99.2% | 99.3-100.1% |
| From 10 minutes after the target doubled; the leader was lost 25 s into that change | 99.0-99.4% | 99.6-99.9% |

With two nodes down, 682 of 7,525 assigned devices were uncovered, and all but 20 had reached another node 50 s later. No round added devices meanwhile.

The first design imputed an uncovered device like a silent one, from the curtailed devices of its cohort. That assumes that it complies, and overstates the shed by the share
that does not. Scaling the covered sum has no such bias.

## What failed

- **Idle CPU first rose**, from 227-262 to 253-311 millicores on three nodes. The leader asked for presence four times a second, and each node scanned its partition
  each time. I had guessed 25 ns a device; it was about 240 ns, and a third of a node's CPU. A query now examines only the silent devices, and all of them every 10 s (e2ab3fb7).
- **One chance to hedge.** A query was repeated without the missing nodes at 40 ms only if just one was missing. In a storm, with a dead leader and one more slow
  node, it waited for its timeout, and event status had a p99 of 1.6 s. It now hedges as soon as it can (3863763c).
- **A restarted node could displace its source.** While it and one peer lacked each other's stream, the tie could leave out the peer, which had the only copy. A node
  now claims no peer until it has copied from all.
- **A stale caller.** Writing the Spin model showed that a caller can name a node that has restarted since, so a node now refuses a query unless it has copies from all named nodes.
  The model's first counterexample was a wrong property instead: a confirmation is lost if the only node that heard it restarts. The device's next sync repeats it.
- **Hedges fed on each other.** At ten reads a second, each of which scanned the event on every node, event status in a storm had a median of 77 ms and a p99 of 645 ms, against 37 and 173 ms for a device.
  Reads now share a scan (f20090f3), which has not been measured at full size. The slow device reads coincide with thousands of dropped packets a second on the nodes' links, so **a p99 of 100 ms is not met**.
- **The survey is still per region.** After a cancel, each of 30 nodes spent a CPU-second on it while pushing. It now waits 4 s (7bddc820), also not yet measured. A quote in those 4 s pays for its own survey.
