# One overload policy

**Problem.** On separate machines, `storm-burst` had 87% of its commands confirmed after 11 s, returning devices waited 25 s (p95) and the backlog
took 125 s. The node had a burst hold, an urgent queue with four conditions, two retry budgets and a fixed push rate, each added for one overload.
A run at 5M needs many machines and does not repeat, so no change had been measured alone. [device-retries.md](device-retries.md) has the agent's side.

Unless stated, figures are seconds of the [capacity model](../docs/internals/simulator.md#capacity-model): one cell of 1.71M devices at 1/50 scale, seed 1. A pair is p95 / p99.
The model and the agent changed while we worked, so figures compare only within a row.

## The model, and what it showed first

| 36f9b54 | Separate machines | Model |
|---|---|---|
| Quiet event; cancel, p95 | 1.8-1.9; 1.6 | 1.47; 1.18 |
| `uneven-storm`, first event, p99 | 4.5 | 4.1 |
| `uneven-storm`, amend, p95 | 7.4 | 49 |
| `storm-burst`, returning devices, p95 | 25 | 21-41, by scale and boot phase |

It is too kind to a quiet cell and too harsh to a collapsed one. It did show the cause. Devices discard their sessions during a silent outage, and return with
two handshakes each: 6.4M handshakes for 906,000 devices. The links overflow, **and read barriers cross the same links**. One lost TCP segment stalls a barrier for
200 ms, which is the whole send window, so the cell sends no curtailment and its late replies cause more retries.

## The regression of retry-collapse.md

[That entry](retry-collapse.md) could not say why be5a727 had a tail of one keepalive interval. We crossed the two commits, on three nodes with 1.7 cores each and no link limit.

| Agent | Gateway | Dispatch | Cancel |
|---|---|---|---|
| Either | 8730397 | collapse | collapse |
| 8730397 | be5a727 | 4.5 / 8.8 | 3.7 / 4.0 |
| be5a727 | be5a727 | 5.8 / over 15 | 3.3 / 10.4 |
| be5a727, with every hello urgent | be5a727 | 8.0 / over 15 | 4.0 / 10.4 |
| be5a727, with a prompt first timeout for the standby | be5a727 | 5.5 / 12.7 | 4.5 / 5.0 |

**The agent's slow standby retries made the tail**, and it appears without any snapshot. A device whose primary had answered retried its standby's handshake after
3, 6 and 12 s, so it had no second session when the leader failed. That explains nearly all of the cancel's tail and part of the dispatch's. The standby's routine
priority, which that entry suspected, was not the cause.

## Roofline

A node has 102,000 commands, and its link carries 150,000 packets a second each way. Keepalives take 28,000 of the inbound ones, so **confirmations, not pushes,
fill the link**: 0.8 s for 95% of the commands. With 0.3 s for the commit and one round trip, an event needs about 1.2 s and a cancel 1.0 s. The model reaches 1.26 and 1.04 s.

## Result

| | 36f9b54 | Its agent, new nodes | New agent and nodes |
|---|---|---|---|
| Quiet event | 1.47 / 1.88 | 1.31 / 1.51 | 1.26 / 1.45 |
| Quiet cancel | 1.18 / 1.40 | 1.11 / 1.30 | 1.04 / 1.20 |
| `storm-burst`, dispatch, of which 1.4 s are election and commit | over 15 | 2.81 / 3.10 | 2.45 / 2.65 |
| Its cancel | 17.8 / 29.8 | 1.51 / 1.77 | 1.12 / 1.30 |
| Its returning devices, p95 | 41 | 5.8 | 1.6 |
| Its last backlog, of 18,000 | over 85 | 50 | 36 |
| `uneven-storm`, first event, p99 | 4.10 | 2.09 | 1.95 |
| Its amend, p95 | 49 | 2.42 | 2.28 |
| Its slowest device of 15,000: state; backlog | over 130 | 72; 74 | 26; 37 |
| `feeder-outage`, event | 1.54 / 8.94 | not run | 1.49 / 1.79 |
| `power-loss`, cancel, p95 | 30.9 | 31.0 | 30.7 |

The model does not record requests during a start, so its `power-loss` says little about release tokens.

**The released agent is worse off in two cases with starved processors.** After a power loss with 0.8 cores per node, its cancel takes 43.5 s (p95) instead of 41.6 s.
In the storm on three nodes of 2.5 cores, its dispatch's p99 is 7.5 and 7.8 s instead of 5.4 and 6.0 s (two seeds), with an equal p95, and its last backlog is up to 1.6 s later.
We did not find either cause.

On five machines per cell, at full size and one run each, an early version (2054ffe8) dispatched `storm-burst` in 2.70 / 3.01 s and cancelled in 1.54 / 1.89 s. Returning devices took
2.3 s, and the backlog 44.3 s, with 99.9% after 35 s. At 78d5085b, `uneven-storm` had a first event of 1.95 s (p99) and an amend of 2.38 s (p95).

**The last backlog is a tail of losses, which no credit shortens.** Two devices in five have the failed node as one of their two, and alternate between them, so a lost datagram costs
two timeouts. Among the 6,000 such devices of the last second, one loses four. That is arithmetic; we did not trace the device.

## 5M devices on one machine

`./gridshed bench storm-burst --set duration_s=200 --set telemetry.history_h=0`, in turn on an otherwise idle 32-core AMD EPYC virtual machine, with 1.4M devices selected.
Seconds in the worst region, one value per run. No run had a violation, and every backlog became durable. The new commit includes all other work since the release, the simulator's too.

| | 36f9b54 | ac03d4b9 | Ratio of medians |
|---|---|---|---|
| Dispatch, p95 | 7.67, 7.46, 8.42 | 4.14, 3.75, 3.24 | 0.49 |
| Dispatch, p99 | 24.6, 23.5, 25.2 | 4.38, 3.96, 3.45 | 0.16 |
| Cancel, p95 | 4.43, 4.39, 5.80 | 2.93, 2.22, 2.31 | **0.52** |
| Cancel, p99 | 9.91, 8.70, 10.5 | 3.48, 2.61, 2.57 | 0.26 |
| Returning devices, p95 | 8.87, 8.18, 9.32 | 2.43, 2.00, 2.06 | 0.23 |
| Backlog durable | 81.7, 86.0, 72.8 | **46.4, 48.6, 46.3** | 0.57 |
| The dispatch's first command | 0.83, 0.77, 0.78 | 0.95, 0.98, 0.95 | 1.21 |

The cancel's p95 misses the goal of one half, and the backlog that of 40 s. The slowest device needed 17-21 s for its first answered sync, which fits the tail above. We did not examine why the first command is later.
The host delayed the vCPUs in the first two runs of 36f9b54 and the first of ac03d4b9.

## Each part alone

| Part | Measure | Without | With |
|---|---|---|---|
| Early copies, against a timeout of the round trip plus 300 ms | Quiet event | 1.49 / 1.80 | 1.26 / 1.45 |
| | Its pushes per command | 1.19 | 1.29 |
| | `uneven-storm`, first event, p99 | 2.83 | 1.95 |
| Adaptive budget, against a fixed 150,000 | Cancel on a link of 90,000 | 1.72 / 2.14 | 1.60 / 1.77 |
| | Its pushes per command | 3.11 | 1.64 |
| | Cancel on a link of 150,000 | 1.01 / 1.16 | 1.04 / 1.20 |
| | Cancel on a link of 600,000 | 1.00 / 1.14 | 0.93 / 1.06 |
| A request weight of 1/64 of a release's, against 1/4 | Quiet cancel | 1.18 / 1.35 | 1.04 / 1.20 |
| Paced sync replies | Returning devices, p95 | 3.45 | 1.68 |
| Start times for backlog | From return to durable, p95 | 13.0 | 6.2 |
| | The storm's dispatch | 2.53 / 2.79 | 2.45 / 2.65 |
| Grants, against one retry a second | After a power loss, all devices hold their state, p95 | 78 | 42 |
| | Its cancel, p95 | 26.9 | 30.7 |
| Reading no more than is served | Goodput at twice the capacity, as a share of it | 61% | 84% |

Early copies need no estimate of a device's loss. Retransmissions rank below first pushes, so a short timer spends only spare capacity. A limit of 120 ms instead
of 200 gained 0.06 s for 28% more pushes. A poor link's estimate would have had one sample per keepalive.

## Demand beyond the capacity

Links return at a multiple of the cell's capacity for 10 s. Goodput is the replies that devices accept, in thousands a second.

| Limit | Code | 1x | 2x | 5x | 10x | After 10x, 99% hold their state |
|---|---|---|---|---|---|---|
| Processors: 64,000 exchanges a second | 36f9b54 | 33 | 12 | 12 | 2 | 24.4 s |
| | New | 55 | 58 | 58 | 57 | 6.7 s |
| Links: 750,000, at 1/200 scale | New | 492 | 402 | 322 | 394 | 11.7 s |

**A cell that is limited by its links misses the goal of 90% and 10 s**, because barriers are lost with the requests. A separate interface or a priority queue for
the nodes' own traffic should fix that; we did not try it. A very slow shard misses it too, since its full socket buffer holds seconds of requests: at 0.03 cores, goodput at 10x was a fifth of its peak,
before the agent's rule for flapping links.

`benchmarks/overload.py DIRECTORY` does the same to real processes: 80,000 devices, and three shards that each get about 7% of one core. It counts only the returns that reach their state, which gain on the
standbys' syncs as demand rises. One run each on a busy machine, with 0 violations:

| Returns per second | 8,000 | 16,000 | 40,000 | 80,000 |
|---|---|---|---|---|
| 36f9b54: served per second; 99% of the rest after | 3,512; 13.1 s | 3,031; 15.8 s | 1,371; 15.0 s | 249; 14.8 s |
| 2f0c73e0 | 8,018; 2.0 s | 11,144; 5.6 s | 14,397; 8.1 s | 16,587; 8.7 s |

A phase ends after 15 s, which truncates the first row's times.

## Wrong guesses

- **"Replies need no pacing, since their requests crossed the same link."** A barrier frees 150 ms of them at once, and the interface dropped about half.
- **The first pacing of replies cost up to 28% of the goodput.** Its bucket held 10 ms, and a busy shard's pass took longer.
- **Delay alone does not show a full link.** A queue of 2,000 packets is 13 ms, far below the spread of round trips. So the budget also compares confirmations with those that are due.
- **Missing confirmations are not always congestion.** With 40% of the devices just offline, the cancel took 3.1 s instead of 1.2 s. A full link keeps confirming at its peak when the rate falls, and offline devices
  do not, so the decrease is undone. That rule then mistook a stalled barrier for offline devices, and removed all gain on a slow link. It now needs 400 ms of steady sending.
- **We took a loss of goodput at 10x for duplicate replies**, and shortened the wait for barriers under saturation, with little gain. The link was full: each return of a flapping link sent a request at once and reset the
  timeout. With links at a third of the demand, goodput was nearly 0. The agent now ignores such a return while it is still repeating.
- **Handshakes need a class of their own.** At a quarter of the curtailments' weight, the released agent's cancel after a power loss took 44.6 s instead of 43.5 s. Shorter batches while handshakes wait gained 0.3 s, and were never committed.
- **A timeout in each request** was not built. Devices accept late replies, so one lifetime of 3 s serves all.

## The price

The node has fewer special cases, but not less code: its scheduling classes grew from 589 to 750 lines without comments, mostly for the adaptive rate. A device that has just gone offline gets 16 pushes,
in the lowest class. After a feeder outage that is 7.1 pushes per command instead of 2.2.
