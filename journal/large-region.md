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

## Open: the overload after a zone's loss does not end

Messages per second at one non-voter, in the second run. The zone failed at 310 s, and returned at 389 s.

| Until | Datagrams received | Syncs | Handshakes | Readings acknowledged | Uploads deferred |
|---|---|---|---|---|---|
| 307 s | 33,000 | 31,000 | Few | 900 | Few |
| 337 s | 69,000 | 46,000 | 3,700 | 13,000 | 23,000 |
| 368 s | 106,000 | 73,000 | 12,700 | Under 600 | 26,000 |
| 444 s | 132,000 | 91,000 | 6,900 | Under 600 | 33,000 |
| 505 s | 203,000 | 1,300, and the rest overflowed | 3,400 | Under 600 | 3,300 |

The links stayed full until the end, in both runs. Raft shares them, so the next event's first round timed out repeatedly. The cause is not traced. The leads:

- The readings log stopped acknowledging first. Its quorum needed all four remaining voters, of which one had 7 of 8 cores busy. A returned voter had not caught up after 2 minutes.
- A deferred upload is repeated after each sync reply, whatever the node's load.
- Syncs tripled where the lost third explains a half more. Devices that lose a node repeat their sessions, and probably their router probes.

We first suspected the results of the earlier events, but those were not due for another 10 minutes.

## Other figures

The import ran at about 45,000 devices a second in the first run, because the leader sends every batch to 29 followers. Checking a run's 8 GB of history took about 7 minutes on 8 cores.
