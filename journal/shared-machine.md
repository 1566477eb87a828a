# Fifteen JVMs and a simulator on one machine

**Problem.** At a0d6ee7 and before, 1M devices connected at 1,500 a second or less on an 8-core machine, and the machine was
saturated. The roofline for their traffic was under 3 cores.

This entry ends at c091634, and [burst-on-one-machine.md](burst-on-one-machine.md) continues it.

Unless stated, figures are from one run of `peak-event.yaml` on an 8-core virtual machine (AMD EPYC). **These machines differed
by up to a factor of 2 on the same build**, so only figures from one machine are compared. Where changes went in together, the
entry says so, and their separate gains are unknown.

## Where the CPU went

Per-thread CPU time from `/proc`, and async-profiler, with 1M devices connecting:

| Threads | Cores |
|---|---|
| JIT compilers | 1.7-2.0, for minutes |
| gRPC, Raft and the delay proxies | about 3.5 |
| Gateway shards and simulator loops, the useful work | 1.0-1.4 |
| Backlog threads with almost nothing to do | 0.25 |

With so little CPU left, the 24,000 devices of the boot window waited seconds for each reply and timed out. We estimated 30
datagrams per connected device, where 14 suffice.

## Options

| Change | Measured | Kept |
|---|---|---|
| C1 only | Compilers fell to 0.4 cores, but a gateway exchange cost 28 µs (on the slowest machine) against 13-17 µs with C2. C1 has no AES or SHA intrinsics. | Only on 7 cores or fewer |
| C2 for all but gRPC and Raft | Compilers still took 2 cores for a minute: the JDK classes under gRPC are most of it. | No |
| C2 for a list of per-device packages, with lower thresholds | Against the row above, no gain in rate while Raft filled the machine, but compilers fell from 0.85 to 0.3 cores. See the comparison below. | Yes |
| Barriers for syncs every 150 ms instead of 50; polls every 10 ms instead of 5, and 50 on the backlog port; simulator sleeps of 4 ms instead of 1; a boot window of 1,500 per loop; region counts reused; a loop per core | Together with the row above and cheaper Raft status calls, on the fastest machine: 4,000 became 16,000 devices a second, and 1M connected in 102 s. | Yes |
| One processor and the serial collector per node | No visible gain. | No |
| No uncommon traps | In the first event, server compilers took about 3 CPU-seconds against 7 (on two different machines). Reach time did not visibly improve. | Yes |

## A burst that feeds itself

With 1M connected, the machine idled at 4.7 cores, and yet the first event took 10.4 s (p95) and its cancel 6.0 s, where the CPU
cost allowed about 2.5 s. The kernel dropped 350,000 datagrams, and traffic stayed at 2.5 times idle for 10 s afterwards.

| Cause | Remedy |
|---|---|
| Pushes queue behind each other, so their timers expire. Each confirmation then earned the retransmission of a push that was still queued. | Extend timeouts by the measured queueing delay. |
| Keepalives wait behind commands, time out within a second, and end in new handshakes. | Their first timeout is 3 s. |
| Barriers and compilers compete with every busy shard for a core. | Shards and simulator loops run at a higher nice value. |
| Compressing the history took 0.5 cores during the burst. | It waits 6 s. |

Together, on the same machine: 8.2 s and 3.2 s, no dropped datagram, and 4.1 s for a second event. Two more causes remained:

- **Standbys** still pushed 0.67 and 0.40 times per command in the event and the cancel. A standby cannot tell a dead primary from
  a busy one by its own devices, but it can by the digests. It now waits four times as long while all peers send them. At 500,000
  devices: 0.23-0.28 and 0.02. A first version took 1.4 s of silence for death and failed the failover tests; 400 ms passes.
- **Upload replies starved.** They ran only when the request queue was empty, and each unanswered upload came back three times.
  In a 5M run on a busy 32-core machine, 2.8M uploads were deferred and connecting almost stopped at 4.1M. Uploads now get a turn
  in every pass, and a later 5M run, on another machine, completed.

A round-trip estimate taken during congestion lasted for minutes, at one sample per 12.5 s. It now drops at once, and a returning
device promotes its standby after one timeout.

The whole storm at 400,000 devices, before and after that, on one machine: returning devices held their state after 8.8 s and
1.7 s (p95), and the last backlog was durable after 100 s and 61 s. The dispatch's worst-region p95 was 3.6 s and 4.2 s, and the
cancel's 3.1 s and 2.0 s. We have not found why the last few devices are so late.

## One setting at a time

`gridshed bench --device-count 400000` at e709e2f. Each group alternated on one machine, and every run had 0 violations. Times
are seconds, with one value per run; reach is p95.

| Variant | Connect | First event | Cancel | Second event |
|---|---|---|---|---|
| **C2 for listed packages** | 45 | 3.2 | 1.9 | 1.8 |
| C2 for everything, with default thresholds and inlining | 129 | 6.4 | 2.2 | 2.9 |
| | | | | |
| **Parallel collector** | 45, 45, 49 | 3.1, 2.8, 3.1 | 1.5, 1.4, 1.3 | 1.5, 1.5, 2.2 |
| G1 | 45, 44, 44 | 2.3, 2.9, 2.0 | 1.4, 1.3, 1.2 | 1.4, 1.4, 1.8 |
| ZGC | 44, 50, 54 | 2.7, 2.2, 2.5 | 1.7, 1.6, 1.7 | 1.6, 1.6, 1.6 |
| | | | | |
| **Poll every 10 ms, barriers every 50 ms** | 44, 65, 45 | 4.0, 3.2, 4.1 | 1.3, 1.4, 1.3 | 1.5, 1.7, 1.7 |
| Wake up per datagram | 50, 60, 45 | 6.0, 3.3, 2.9 | 1.4, 1.9, 1.5 | 2.6, 3.2, 1.4 |
| Barriers every 17 ms | 84, 64, 24 | 3.5, 5.3, 2.0 | 2.0, 1.4, 1.4 | 2.3, 1.9, 1.5 |
| | | | | |
| **Delayed standby** (the slowest machine) | 130, 131 | 4.3, 5.7 | 2.4, 2.9 | 2.3, 3.5 |
| Both nodes push | 115, 109 | 4.2, 4.1 | 2.7, 3.2 | 3.7, 3.4 |
| Only the primary pushes | 109, 115 | 2.7, 3.9 | 2.5, 2.2 | 2.9, 2.4 |

- The compiler list is the clearest gain, in one pair of runs.
- **We assumed that the parallel collector was faster, and it was not**: G1 was ahead in 8 of 9 pairs, mostly by 0.1 s. A
  [later comparison](runtime-trade-offs.md#the-garbage-collector) came out the other way round.
- Polling saves about 1.3 cores: the servers used 2.0-3.4 before a step, against 3.2-4.8 with a wake-up per datagram.
- The barrier interval and the push modes are within the noise here. [gateway-push.md](gateway-push.md) shows what a standby
  gains when a node fails.

## 5M devices

Two 32-core machines of one type connected 4.75M devices in about 265 s (e709e2f) and 100 s (2dacd64, with the faster recovery of
round-trip estimates and a larger young generation in the simulator). The hosts' load also differed. In the first, the machine was
57% busy when idle and 85% during uploads, and the simulator paused for up to 0.5 s per collection during an event. The reach
times of the second are in docs/performance.md, and miss the targets by a factor of 2 or more. Their tails are long against their
medians, as on 8 saturated cores, which again suggests that a few threads get too little CPU. The next steps: measure without the
nice values, record lag per loop, and cut the idle traffic.

## Wrong guesses and open problems

- We blamed the first event on deoptimization, and planned a synthetic warm-up event. The profile of a first event is flat and
  shows about 3 CPU-seconds of compilation. That is a second on 8 busy cores and little on 32. The warm-up is not built.
- **1M devices are too many for 8 cores.** All devices upload in the first 25 s of each 60 s interval, which takes the machine
  from 4.7 to 6.8 cores. Events in that phase took 10 s or more, and in two runs over 5% of the devices, probably those of one
  simulator loop, had not confirmed after 15 s. One CPU had 50% more time at raised nice than the others, so the nice values may
  unbalance a saturated machine. We did not measure them alone.
- An idle exchange costs 16 µs in the gateway and 19 µs in the simulator. In a burst the kernel has 40-48% and 36% of each, and
  the AES key schedule 6%; nothing else is above 5%. The remaining large gains are fewer exchanges (adaptive keepalives, readings
  inside syncs or spread over the interval) and segmentation offload in the simulator. None is built into the default.
