# One region of 12M devices on separate machines

## Question

On one 32-core machine, 10M devices in one region stall, because the servers and the simulator need more cores than it has. That run cannot say what limits
a region of 12M on 30 machines: the links, the work that every node repeats, or the leader. Nor can one machine lose a zone's or a site's unsynced writes.

A machine's network carries about 130,000 round trips a second. Reaching 2.9M devices within a second, beside the idle traffic, thus takes 30 machines on each side.

The first run left two questions for a second on the same machines: whether the backlog drains after its fix, and what the parallel first round gains.

## Two runs

[The docs](../docs/performance.md#one-region-of-12m-devices) have the machines and the method. Each column is one run, so no difference is attributed to one change. Times are in seconds.

| Step | c5b6b9e5: first command; p95; p99 | cf5f3704 | Roofline, p95 |
|---|---|---|---|
| Event, 2.9M | 3.11; 5.30; 5.71 | 0.98; 2.99; 5.00 | 1.2 |
| Its cancel | 0.22; 1.84; 2.17 | 0.19; 1.94; 2.92 | 1.2 |
| Event, 8.1M | 4.70; 9.55; 10.2 | 2.18; 6.96; 12.8 | About 3, from 30 links |
| Its cancel | 0.33; 3.85; 5.07 | 0.29; 5.31; 57.8 | About 3 |
| Event, 2.9M, as a zone fails | 4.78; 15.4; 20.9 | 3.61; 18.7; 160 | 2 |
| Its cancel | 0.34; 5.10; 7.88 | 0.60; 4.72; 98.2 | 2 |
| Event, 2.9M, 70 s after the zone's return | 29.5; 139; not reached | 14.2; 129; 156 | 1.2 |
| Its cancel, from the return of power on every node: p95 | 54.2 | 45.5 | 6 |
| Violations, all of P4's 60 s | 71 | 2,250 | |
| Simulator lag, p99 over the run: median and worst shard | 2; 11 | 0.8; 55 | |

The second run had the [parallel first round](region-partitions.md). One of its 32 shards lagged by 55 s, which probably explains its p99 values and most of its violations; we did not separate the shards.
The first run had no history upload, because of the next finding.

## The backlog drained at 2% of its rate

With two hours of history, about 1,700 devices a second finished their upload, where the schedule permits 75,000. A node of 30 starts 2,500 uploads a second, so its 400,000 devices exceed the schedule's 120 s.
The allocator kept no state per device. Each keepalive of a waiting device therefore took another start time or, with the schedule full, got a refusal, which revoked the start that it had.
The allocator now remembers the starts. In the second run, the slowest device's history was durable 205 s after its boot.

## The overload after a zone's loss did not end

Messages per second at one non-voter, in the second run. The zone failed at 310 s, and returned at 389 s.

| Until | Datagrams received | Syncs | Handshakes | Readings acknowledged | Uploads deferred |
|---|---|---|---|---|---|
| 307 s | 33,000 | 31,000 | Few | 900 | Few |
| 337 s | 69,000 | 46,000 | 3,700 | 13,000 | 23,000 |
| 368 s | 106,000 | 73,000 | 12,700 | Under 600 | 26,000 |
| 444 s | 132,000 | 91,000 | 6,900 | Under 600 | 33,000 |
| 505 s | 203,000 | 1,300, and the rest overflowed | 3,400 | Under 600 | 3,300 |

The links stayed full until the end, in both runs. Raft shares them, so the next event's first round timed out repeatedly. The leads were:

- The readings log stopped acknowledging first. Its quorum needed all four remaining voters, of which one had 7 of 8 cores busy. A returned voter had not caught up after 2 minutes.
- A deferred upload is repeated after each sync reply, whatever the node's load.
- Syncs tripled where the lost third explains a half more. Devices that lose a node repeat their sessions, and probably their router probes.

We first suspected the results of the earlier events, but those were not due for another 10 minutes.

## Other figures

The import ran at about 45,000 devices a second in the first run, because the leader sends every batch to 29 followers. Checking a run's 8 GB of history took about 7 minutes on 8 cores.

## Tracing it

Two leads were wrong. The counters showed no router probe at all, and uploads were a fifth of the datagrams, not their bulk. The handshakes rose 30 s after the loss, which is when nodes unlist a silent peer.

The capacity model got a `zone-loss` experiment, and a variant whose readings log commits nothing. With 30 nodes, 11.4M devices and links of 130,000 packets a second, it did not collapse. At 90,000 it did, in the same order as the real run:

1. At 30 s, two thirds of the devices get a new node list within one keepalive interval. Each list is a long reply, and causes a handshake: 350,000 a second.
2. That fills the inbound links. Barriers share them, so replies stop, and every device retries.
3. Each device that recovers starts a separate upload, which it repeats when the log is slow.

Each change by itself, with links of 85,000 and no readings log, at a scale of 300:

| Change | Cancel p95; p99 | Peak datagrams from devices, per s | 50 s after the zone's return (idle: 660,000) |
|---|---|---|---|
| None | 11.8; 28.7 | 2.8M | 1.32M |
| A node sends 3,000 new lists a second at most | 4.9; 15.0 | 2.1M | 1.27M |
| A failover starts no upload; syncs keep carrying the readings | 6.3; 13.7 | 2.4M | 0.80M |
| A challenge does not refill the retry tokens | 9.2; 26.3 | 2.3M | 1.26M |
| **The first two** | 3.1; 7.3 | 1.7M | 0.73M |
| All three | 3.0; 4.0 | 1.6M | 0.72M |

The refill is what reaches a device that has lost both nodes, so we tried it once per 5 minutes. That raised `storm-burst`'s p95 from 2.76 to 2.92 s, as the mean of nine seeds, and failed that experiment's test. We dropped it.
The new test's limit for the cancel was 4 s while that change was in, and is 5 s without it. It measures 4.07 s, and measured 8.07 s before the pacing.

The price of the pacing is that a node of 400,000 devices takes about 2 minutes to give all of them a second live node, where it took 25 s.

Reading the code found a third cause, which the model lacks. A non-voter hedged each entry of readings after 3 s, and every copy was appended, so a slow log got up to four times its load.
While no voter was ready, it sent the whole entry again every 20 ms. It now finds a voter with empty requests, which wait for a read barrier, and sends the entry once.

## Third run

The question was whether these fixes end the overload. The model collapses only on slower links, and has no real readings log, so only the same machines could say.

The run at 85510431 also had a datagram budget that recovers between bursts (b9e2ef2e), and 40 fleet machines instead of 32, because one had been saturated. Machines' speeds also vary between runs. So no gain below is attributed to one change.
The zone again failed within seconds of an interval's end, when every device has a reading to send.

| Step | First command; p95; p99, in s | Second run's p95 |
|---|---|---|
| Event, 2.9M | 1.35; 3.06; 3.38 | 2.99 |
| Its cancel | 0.21; 1.48; 1.78 | 1.94 |
| Event, 8.1M | 2.33; 7.09; 7.76 | 6.96 |
| Its cancel | 0.37; 3.31; 3.89 | 5.31 |
| Event, 2.9M, as a zone fails | 3.29; 6.93; 8.92 | 18.7 |
| Its cancel | 0.20; 2.12; 2.50 | 4.72 |
| Event, 2.9M, 70 s after the zone's return | 3.53; 5.78; 6.29 | 129 |
| Its cancel, from the return of power on every node | p95 32.8; p99 40.4 | 45.5 |

One non-voter received 43,000 to 55,000 datagrams a second while the zone was down, and 75,000 around the cancel. It deferred no upload. The worst simulator's lag was 0.23 s (p99).

The checker reported 11 violations of P4. On separate machines the runner skips the fault steps, so the history has no record of them, and the checker counts an outage as time in which a device should have been served.
It prints five. The 60 s of each overlap the loss of all nodes, which lasted 39 s until the region answered. The three whose rows we read had been offline at the cancel, and had their release 23 to 33 s after the region answered. We did not see the other six.

What limits the times now:

- **The first command.** The leader surveys and selects among all devices, for 1.4 to 3.5 s. Its `dispatch-survey` and `meter-survey` threads take up to a core each between events too.
- **A restart.** The process started in 8 s and had caught up after 15 s. Handshakes then ran at 27,000 a second and node.
- **The return.** Devices drift back to a returned zone over 12 minutes, so the next event still ran on two thirds of the nodes.
