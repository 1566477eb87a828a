# One node per machine

## Problem

On one 32-core machine, 5M devices took 5.9 s (p95) to reach, and the simulator's own lag was as large as that. Those runs could
not say what the servers do on machines of their own, where the target is 2 s. Runs on several machines had stopped at 100,000
devices. [The last section](#figures-at-e422ba8) has the final figures; the others have how they came about.

## The machines, and their roofline

They are AMD EPYC virtual machines with 4 GB per core, whose speeds differ by up to a factor of 2. Their network has a 1,500-byte
MTU and runs through a tunnel in user space. A C program that only echoes datagrams reached 82,000 to 171,000 round trips a second
per machine, and no more on 8 cores than on 4. The tunnel takes 1 to 2 of the machine's cores, its send queue holds 2,000 packets,
and TCP gets about 500 Mbit/s. A real network card does several times that, so **the datagram rate per machine is the limit here,
not the CPU**, and many small machines beat few large ones.

An event needs 1.4M commands and about 10% retransmissions. To send them within a second, on top of 480,000 idle exchanges a
second, takes 2M round trips a second: at least 16 machines of 130,000 on each side. We used 21 for the regions (3 voters in each,
and non-voters in proportion to its devices) and 18 for the fleet. The center's links had the scenario's round trips of 10 to 40 ms.

Each machine sampled its CPU, memory and packet counters every 250 ms. Those samples found every bottleneck below; no profiler was
needed. The scripts that start the processes and inject faults depend on the machines, and are not in the repository.

## What did not work at this size

| Defect | Effect | Fix |
|---|---|---|
| Every shard exported the credentials of the whole fleet | Work at the center grew with shards times devices: 1.4 billion rows at 20M | A shard exports its own |
| `--start-at` had to be guessed before enrollment | A late fleet failed the run, and an early one wasted minutes | A ready shard reads the time from standard input |
| A `trigger` compared one shard's devices with the additions of all | It could not fire, so `cancel-race.yaml` would have raced nothing | Each shard extrapolates from its own devices. The two that we compared fired within 0.2 s of each other |
| `cluster init` knew nothing of the scenario | `long-hold.yaml` would have run without its time factor in the servers | `--scenario` |
| All regions had to have the same number of non-voters | | `--non-voter-hosts` |
| `gridshed server` had none of the JVM options of local nodes | See below | The launcher sets them |

## Reach time, step by step

p95 and p99 in seconds, with 1.4M of 5M devices selected. One run each, on the same machines.

| Commit and change | First event | Cancel | Second event | Simulator's lag, p99, worst shard |
|---|---|---|---|---|
| `c091634` | 4.59, 5.30 | 2.21, 2.59 | 2.24, 2.76 | 1,237 ms |
| `d087fa9`: simulator warm-up, `max_pushes_per_s: 100000`, JVM options | 2.03, 2.49 | 1.63, 2.05 | 1.74, 2.12 | 174 ms |
| `e422ba8`, on other machines of the same sizes but for an 8-core center: heartbeats, smaller digests, retransmission changes | 1.94, 2.36 | 1.69, 2.08 | 1.73, 2.15 | 301 ms |

The second row's three changes were made together. The warm-up can only affect the first event, and the later steps show the other two, with whatever
the commits between them gained. We expected heartbeats, which halve the idle datagrams, to shorten the reach time too. Within the
differences between machines they did not.

**The first event was slow in the simulator, not in the servers.** The packet counters showed the shards receiving their commands within
0.9 s, and sending almost no confirmation before 2 s. In the second event they answered at once. A shard runs 78,000 first commands on code
that the JVM has not compiled, with two cores to spare; a real device runs one. [shared-machine.md](shared-machine.md) had dismissed
this cause, because a profile on 32 cores looked flat. The options were a fake node inside the simulator, which would repeat the server's side
of the protocol, or a short scenario against a temporary two-process cluster. We chose the second. The measured servers stay cold.

**A burst overran the link.** A node sent 250,000 datagrams a second into a link that carries half of that, and 1.8M were dropped on the
servers' own machines in one run. Each cost a retransmission timeout. `max_pushes_per_s` should be what the machine's network carries.

## The storm

`reconnect-storm.yaml`, with real power loss of the leader. The worst region's p95 and p99, in seconds; one run each.

| Commit | Dispatch | Cancel | Returning devices, p95 | Backlog durable |
|---|---|---|---|---|
| `7b8f6e7`, without the warm-up | 6.4, 7.6 | 8.4, 11.7 | 8.0 | 97% after 70 s in north, and 99% after 80 s in south; some never |
| `65027cf`: non-voters hold no readings, and entries are compressed | 2.4, 3.4 (the leader failed 1.2 s late, so this is too good) | 6.6, 9.0 | 1.4 | 49.5 s; 99.9% after 40 s |
| `e422ba8`: heartbeats, and a separate retry budget for offline devices | 2.85, 3.25 | 2.04, 2.40 | 1.27 | 38.1 s |
| `e422ba8`, one storm, with the voters' disks limited to 20 MiB/s and 1,000 operations a second | 2.42, 2.99 | | 1.37 | 40.4 s |
| `0b39fff`, `storm-burst.yaml` with the same disks, before the separate budget | 9.5, 11.2 | 4.2, 6.0 | 8.2 | 76.5 s; 98% after 50 s |

The burst filled every link of the region from its first second. It was not repeated on later code, and without the disk limit we cannot
say how much of that row is the disk.

**Each non-voter made the backlog slower.** The leader of the readings log sent every entry to all nodes, which filled its link for the whole
drain, and commands queued behind that. With 21 nodes in one region the same code could not even take an hour of readings: 4% of the devices had
uploaded theirs after 150 s. Non-voters now pass uploads to a voter.

**A lower `max_pushes_per_s` made the cancel slower.** The retry budget refilled at 2.5% of that setting. The 180,000 curtailed devices that were
offline each got one push from two nodes, in the same queue as the standby pushes for the dead leader's devices. This cause is from reading the
code and from arithmetic; we did not trace it.

A partition took effect up to 1.2 s before or after its planned time, which is as long as an election. Later runs therefore stop the leader's
process at the exact time, and cut the machine's power 2 to 20 s later.

## 5M devices in one region

This is the shape of the 20M target, and it ran first on the 21 machines of the 5M runs. At `87845d2` the first event took 2.97 s (p95), the cancel
1.98 s and the second event 3.26 s, against 1.6 to 2.0 s with four regions on the same machines. Two costs grow with nodes times devices:

- The leader sends a round's entry, 2.6 MB, to 20 nodes. That held its link at 1 Gbit/s for half a second, so the first command was applied after
  0.6 to 0.85 s instead of 0.26 to 0.41 s. A cancel's entry is small, and took 0.11 s.
- Every node sends every confirmation to all others. At 24 bytes a row that was 250 to 400 Mbit/s per node during a command. Digests now hold differences,
  about 10 bytes a row. Sending non-voters nothing but confirmations would save more, but any node may be asked for a device's status.

## 20M devices

Four regions of 5M ran once at `e422ba8`, with 19 nodes each and 49 shards, and had no violation. Nothing in the code limited the size. **The reach target
is missed**: 4.2 s (p95) for the first event, 3.0 s for its cancel and 3.9 s for the second event. That is worse than one such region had been, so this run
shows no gain from the smaller digests, although a node sent 80 to 180 Mbit/s during a command instead of 250 to 400.

- A round's entry again held the leaders' links for half a second. The slowest region applied its first command after 1.1 to 1.3 s, and one 4-core
  non-voter that we examined began to push only after 1.75 s. Deriving the strata from the registry, or relaying the entry through a tree of nodes, would remove most of that.
- Every node applies every command and every confirmation of its region, so that work does not shrink as nodes are added. 4-core nodes are too small for it.
- The hardware was less than proportional: 76 region nodes instead of 84, and 49 shards instead of 68. The median shard's lag was 0.37 s (p99), five shards
  had 1.9 to 3.7 s, and the shards' machines dropped 2.7M datagrams. Part of the miss is thus the simulator's, and we cannot say how much.

## A whole cell loses power

At `d087fa9` the north cell (1.8M devices, 7 nodes) applied a waiting cancel 14.7 s after power returned, and 95% of its curtailed devices had confirmed
it after 51 s. Its devices retried at about 1M datagrams a second, which filled every link and took 2 cores of each machine before any server was running.
A 4-core node needed 33 s to start.

At `0b39fff`, with heartbeats, and 130 s after a storm, the same figures were 18.5 s and 48.5 s. The retries had fallen to about 550,000 a second.

## Three appliance hours

`long-hold.yaml` ran once at 5M (`87845d2`), on 62 cores of servers and 8 shards. **One shard's machine was lost at about 1,610 s of the event's 1,800**, with
its history, and there was no time to repeat the run. Shards are equal samples, so the figures come from the other seven:

- Their true shed times 8/7 was within 0.8% of the target in 21 of minutes 4 to 25. Minutes 26 to 28 cannot be judged.
- The result rows of their devices sum to 234,998 kWh, against a true 235,048 kWh.
- The other minute was 17% low. When the target fell from 800 to 500 MW, one round released 389,000 of 626,000 devices. Their rebound took the shed to
  about 20 MW, the next round added 290,000, and the target held again 20 s after the amend. A minute's mean hides how deep that is.
  `6d28728` changed the estimate behind that release, and has run only in the closed loop.

## Limits of these measurements

- Every figure is one run. Machines differ in speed, and the final runs used other machines than the earlier ones.
- Reach time compares the operator's clock with each shard's. They differed by up to 50 ms on machines started for the run, and by up to 215 ms after
  100 minutes.
- The simulator's readings compress better than real ones, which favors the backlog's time.

## Figures at e422ba8

One run each, at that commit unless stated, with 0 violations. **Bold figures miss their target.** They precede the changes of
[retry-collapse.md](retry-collapse.md) and [cell-restart.md](cell-restart.md), and were not repeated for want of machines.
[docs/performance.md](performance-of-earlier-releases.md#one-node-per-machine) has the commands.

AMD EPYC virtual machines with 4 GB per core, whose speeds differ by up to a factor of 2. The MTU is 1,500 bytes, and the center's
round trips to the regions are 10-40 ms. A machine's network carries about 130,000 round trips a second and takes 1-2 of its
cores. 5M devices had 3 center nodes, 21 region nodes (6 with 8 cores, 15 with 4) and 17-18 fleet machines, whose clocks differed by
up to 50 ms (215 ms in the idle run). The scenarios set `cluster.settings.gateway.max_pushes_per_s: 100000`.

| 5M devices, 1.4M selected | Target | Measured |
|---|---|---|
| First event after a start: p95, p99 | 2, 3 s | 1.94, 2.36 s; worst region's p95 2.19 s |
| Its cancel | 2, 3 s | 1.69, 2.08 s |
| Second event | 2, 3 s | 1.73, 2.15 s |
| Event after 30 idle minutes; its cancel (afb9ebd) | 2, 3 s | 1.92, 2.33 s; 1.65, 2.57 s |
| `reconnect-storm`, worst region: dispatch; cancel | 4, 6 s | 2.85, 3.25 s; 2.04, 2.40 s |
| Its returning devices hold their state, p95 | 3 s | 1.27 s |
| Its backlog of 518M readings is durable | 45 s | 38.1 s |
| One storm with disks limited to 20 MiB/s: dispatch; returning devices; backlog | as above | 2.42, 2.99 s; 1.37 s; 40.4 s |
| `storm-burst` with those disks (0b39fff) | as above | **9.5, 11.2 s; 8.2 s; 76.5 s** |
| Status during the storm, p99: device; event | 50 ms | **90 ms; 264 ms** |
| A whole cell after power returns: first command; 95% of its curtailed devices (d087fa9) | 15 s; 45 s | 14.7 s; **51 s** |
| The same, 130 s after a storm (0b39fff) | 15 s; 45 s | **18.5 s; 48.5 s** |
| Import | 30 s | **48-53 s** |
| `cancel-race` (22bf857), `split-leadership` (44f9bda) | 0 violations | 0 and 0 |
| `long-hold` (87845d2): minutes within 2%; verified error | 95%; 1.5% | 21 of 22; -0.02% |

In the storms, the leader was paused at the instant of the request and lost power 5-20 s later. Simulated readings compress
better than a real meter's, which favors the backlog. `long-hold` lost one of its 8 fleet machines near the end, so its figures are
from the other seven; its missed minute followed an amendment that lowered the target.

| Devices | Server machines, cores | Cores in use: idle, event | Resident memory | p95: first event, cancel, second event | Simulator: cores; worst shard's lag, p99 |
|---|---|---|---|---|---|
| 0.5M | 15, 30 | 2.5, 7.9 | 14 GiB | 1.36, 1.19, 1.34 s | 1.0; 88 ms |
| 1M | 15, 54 | 2.6, 9.3 | 22 GiB | 1.36, 1.22, 1.28 s, with a clock skew of 0.1 s in their favor | 1.8; 128 ms |
| 5M | 24, 132 | 9.6, 30 (23 of the nodes) | 62 GiB (23 of the nodes) | As above | 10.5; 301 ms |
| 20M, 5M per region | 79, 400 | 46, 106 | 324 GiB | **4.20, 2.99, 3.91 s** | 44; 3,703 ms |

At 20M, a leader sends each round's 2.6 MB entry to 18 nodes, which delays the first command by over a second. That run also had
less than proportional hardware, and five of its 49 fleet machines lagged by seconds.

| Machine at 5M | Process cores: idle, event | Whole machine in the event | Resident memory |
|---|---|---|---|
| Center | 0.1, 0.1 | 0.2 | 3.3-3.6 GB |
| Region, 8 cores | 0.6-0.9, 1.6-2.1 | 3.1-3.8 | 3.0-3.6 GB |
| Region, 4 cores | 0.2-0.6, 1.0-1.6 | 2.1-2.9 | 1.9-4.5 GB |
| Fleet | 0.4-0.6, 1.0-1.6 | 2.0-2.9 | 2.4-4.0 GB |
