# Dividing a region's work among its nodes

## Problem

A command cost 36 µs of server CPU on 3 nodes and about 150 µs on 30. The targets for 30 nodes and 12M devices are 25 µs, and 100 resident bytes per device of the region on each node.
The gateway's roofline is 12.5 µs, so 2.9M commands leave each node 1.2 s for everything else.

## Invariants

- Every node derives the same shadows, so any node can serve any device. Firmware chooses its nodes by a hash of its own identifier, and falls back on all others.
- A cached expansion equals a computed one, because a compact round names everything that it is derived from.
- The candidate table is a hint: a stale or wrongly patched cell costs a round bytes, and never changes a selection.

## What was and was not built

| Design | State |
|---|---|
| (a) One control log, and each node works only for its own partition | **Built for work, but not for state.** Surveys, queries and pushes no longer cost a non-voter a pass over the region. Every node still holds the registry and applies every entry, in bulk. Partitions follow the device's hash, not the home |
| (b) A log per partition under a coordinator | **Not built.** The prototype is a configuration without new code: several ordinary cells of six voters, with the center as their coordinator. It has no single name, result or cancel while cut off, and a move between partitions is a move between regions |

A partial registry needs a second lookup path for a device that arrives at another node, filtered snapshots, and a handover of state when nodes change.
It would save the 0.3 s that a node now spends on a first round at 12M devices, which is 3 µs per command, and most of a non-voter's heap.

## Profile

One region of 3M devices on 30 processes and one quiet 32-core machine, with 732,000 commands per step. CPU-seconds of all servers over two events and a cancel, by async-profiler at 20 ms, once each.
The windows had 75 and 70 s, and include idle work. The first run reached our timeout during its history check, so it has neither a verdict nor a report.

| Threads | db783f09 | 1e4e7e8a |
|---|---|---|
| Gateway shards | 331 | 263 |
| Digests and RPC transport | 209 | 120 |
| Queries and other handlers | 137 | 51 |
| Survey | 118 | 59 |
| Compilers | 67 | 51 |
| Applying the control log | 23 | 7 |

We had guessed that expanding and applying rounds was the cost. It was 2%. The second run had 0 violations, a p95 of 2.7 and 2.9 s, and 106 and 108 µs per command; its cancel had 69.
Net of idle, an event took about 27 s on shards, 17 in digests, 11 in surveys, 7 in compilers, 6 in queries and 2 in application. Only the first grows with the commands alone.

## Changes

Times are of `FirstRoundBenchmark 12000000` on ten cores of a busy machine, over six events. "Before" is 4df0896f unless stated, and includes selection by home, which had doubled the first three.

| Change | Before | After |
|---|---|---|
| Rank in parallel, and read rank keys by block: plan | 344-474 ms | 131-245 ms |
| Compact | 413-644 ms | 105-244 ms |
| Expand | 328-543 ms | 59-129 ms |
| Announce a round, so that all nodes expand it at once and keep the result. The leader, the voters and the apply threads had done so in turn: apply | 412-690 ms | 82-173 ms |
| Shadows as 2-byte codes instead of two references: cancel, against efb12c02 | 46-78 ms | 18-29 ms |

These were not measured apart. The figures are what each addresses, in CPU-seconds of 80 s with 12 processes and 1.5M devices, at efb12c02 on an overloaded machine.
The simulator lagged by up to 27 s in that run, and its history had two violations of P4, which we did not trace.

| Change | Cost before |
|---|---|
| Non-voters keep no survey; the center never asked them | Half of 24 s |
| A query is hedged after twice the time of the other nodes, instead of 40 ms. Any longer query had been repeated without whichever node was last, and each node then ranked the whole region again and rebuilt its samplers. A changed partition is now found among the node's own replicas | 11 s of ranking, and part of 33 s of answers |
| The leader logs patches of the candidate table, instead of each node scanning the registry; eligibility is checked by column | 4.6 s |
| A confirmation that removes no period recounts no season | 1.7 s |

A shard now visits its own devices if they are fewer than the changed ones. Equal pages of a column are shared, and the identifier tables fill to three quarters.

## Whole runs

`large-region.yaml` on one machine, with six voters per cell, no history upload, and events at 15 and 60 s around a cancel at 33 s. Each row ran once, with 0 violations.
**Both targets are missed**, and no pair of rows is a controlled comparison.

| Processes | Devices | Commit | µs per command: event, cancel, event | p95, s | Resident GB: voter; non-voter |
|---|---|---|---|---|---|
| 6 | 0.8M | efb12c02 | 93, 22, 32 | 3.4, 1.9, 1.5 | 0.73 |
| 6 | 0.8M | e2556b6a | 75, 55, 43 | 2.7, 1.8, 1.4 | 0.79 |
| 12 | 0.8M | efb12c02 | 86, 66, 55 | 2.1, 6.4, 1.8 | 0.65; 0.64 |
| 12 | 0.8M | e2556b6a | 120, 19, 41 | 6.4, 2.8, 1.4 | 0.73; 0.65 |
| 12, as two cells: design (b) | 0.8M | e2556b6a | 88, -8, 18 | 7.2, 2.7, 2.3 | 0.64 |
| 30 | 2M | db783f09 | 186, 123, 180 | 3.2, 1.9, 2.3 | 0.87; 0.83 |
| 30 | 3M | 1e4e7e8a | 106, 69, 108 | 2.7, 2.6, 2.9 | 1.06; 0.91 |

The first five ran at load averages of 25 to 170, which is too noisy to choose between the designs. The last two had a machine to themselves, but its host delayed the first,
and their fleets differ: a larger one divides the fixed costs among more commands. **Memory did not fall**; the later commits also keep a rank key per device.
A non-voter grows by roughly 120 bytes per device, judged from runs of different shapes. The longer digest interval of df57e0b7 has not been measured on 30 processes.

## What failed

- Intersecting the changed devices with a shard's allocated 528 bytes per change, which `AllocationTest` refused.
- Cheaper season counts did not shorten a large confirmation entry measurably: recording each device's end dominates it.

## Next

- Six voters each repeat a survey of 2-3 s about twice per step. It could read the candidate table's cells and sums instead of the registry.
- Digests between all pairs grow with the square of the nodes. A primary that gives its devices a list with one fixed standby would need two streams.
- Non-voters need home identifiers, labels and the candidate table only to derive rounds and restrictions. If voters sent them the derived sets, they could drop those.
