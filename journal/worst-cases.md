# The worst cases on separate machines

## Problem

The overload policy, release tokens, partitioned observations, compact rounds and the new datagram path were each measured alone, in
simulated time or on one busy machine. Only separate machines show them together at full size, with a real loss of unsynced writes.
[Performance](performance-of-earlier-releases.md#one-node-per-machine) has the set-up and the figures at 88ad372a. Every figure here is one run with 0 violations.

## One cell first

The worst region decides each target, and one cell costs 78 cores instead of 216. It had five 8-core voters, and its three center nodes shared a machine.

| Scenario, cell, commit | Measure | One cell | All four, at 88ad372a |
|---|---|---|---|
| `storm-burst`, 1.8M devices, 2054ffe8 | Dispatch; cancel (p95 / p99) | 2.70 / 3.01 s; 1.54 / 1.89 s | 3.04 / 3.39 s; 2.17 / 3.50 s |
| | Returning devices (p95); backlog | 2.3 s; 44.3 s | 2.6 s; 45.5 s |
| `uneven-storm`, 1.5M devices, 78d5085b | First event (p99); amend (p95) | 1.95 s; 2.38 s | 2.71 s; 2.15 s |
| | Slowest connect; slowest backlog | 71.6 s; one unfinished after 189 s | 39.7 s; 47.3 s |
| `power-loss`, 1.8M devices, 40da1d54 | From the return of power (p95 / p99) | 14.3 / 18.7 s | 26.4 / 31.7 s |

The unfinished backlog was a fault: retries to a dead standby took every token of the device's bucket (fixed in 9d686b9c). These runs also showed a
status query that hedged only once (p99 1.6 s), and a heap that G1 doubled in a storm (up to 4.9 GB resident).

**Taking the largest cell for the worst was a wrong guess.** East has 1.05M devices on 4-core machines, whose network tunnel takes about one core. It was the
slowest region after the power loss (26.4 s, against 14.9 to 17.6 s) and in that run's first event.

## Where the 26 s go

| Seconds after power returned | Center (4 cores, 5M devices) | North (8 cores) | East (4 cores) |
|---|---|---|---|
| Its main log has caught up | 8.3 | 5.7 | 9.6-10.5 |
| The center reaches the region | | 8.7 | 13.0 |
| The readings log has caught up | | 14.3 | 23-28 |

From 13 to 25 s an east node used 3.6 to 3.7 of its 4 cores, and its shards got only 0.23 to 0.32. The compilers took 0.7, the background survey 0.2, and the
readings log and RPC most of the process's remainder. The shards run at a lower priority than all of those, and the socket dropped 36,000 to 53,000 datagrams a second.
Not tried: postponing the readings replay and the survey until the waiting releases have left, and a higher priority for shards during a start.

## One region of 5M devices on 30 nodes

At 2f0c73e0, with 4-core machines and 16 for the fleet: two events took 2.44 and 2.14 s (p95), and their cancels 1.65 and 1.55 s. Before this work, such a region had taken
2.97 and 3.26 s, and 1.98 s, on 21 machines. The first command came after 0.5 s. Nodes held 0.63 to 0.71 GB of live heap.

An event cost 129 to 166 µs of server CPU per command, because every node still derives the round and surveys the whole region. The survey alone took about a CPU-second per node
just after a burst began, and now waits 4 s (7bddc820, not measured again). The one fleet machine that we examined dropped 6,000 to 12,000 datagrams a second in a burst, so the later runs had 20.

## What failed in the method

- A start time passed while the run was still being launched, and the fleet refused it. The first shard now chose it at the launch.
- A machine's power cannot be cut to the millisecond. The process is stopped at the scenario's instant, and loses power about 5 s later.
- The first start trains the AOT cache during the import. Three simultaneous deployments of one build imported 5M devices in 28, 40 and 45 s; we did not separate that from the machines' speeds.
