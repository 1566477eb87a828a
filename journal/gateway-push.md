# Which node pushes, and when

## Problem

A home router admits a push only from a node that the device has contacted recently, and a node can lose power without
a sign. Reach time must stay under 4 s when that happens, and a command may cost about 20 µs of CPU, which is less than
two exchanges.

## Measurement

The production gateway core and agent on the simulated clock and network of `SimulatedCell` (gateway tests): 3 nodes,
10,000 devices, 5% loss and 2% duplication each way, one-way delay with a median of 40 ms and a p99 of 400 ms drawn per
datagram, 10 ms barriers, digests every 25 ms (now 100 ms), one seed. Processing takes no time there, so these are network floors. Time runs from the
commit until a node has the confirmation, in steps of 10 ms. In the second group, one node stops at the commit.

| Mode | p95, ms | p99, ms | Pushes per command | Node down: p95, ms | p99, ms |
|---|---|---|---|---|---|
| Primary only | 470 | 720 | 1.17 | 11,670 | 13,520 |
| Standby after 800 ms | 470 | 720 | 1.18 | 1,110 | 1,380 |
| **Standby after 500 ms** | 470 | 610 | 1.21 | 820 | 1,070 |
| Standby after 300 ms | 400 | 520 | 1.32 | 640 | 880 |
| Standby after 150 ms | 310 | 440 | 1.54 | 520 | 730 |
| Both at once | 230 | 380 | 2.05 | 430 | 670 |

"Primary only" still has two sessions: its devices get the command from the standby's next keepalive.

## Decision

A standby delay of 500 ms. It costs 3% more pushes than no standby, and a node failure adds 0.35 s instead of 11 s.
Pushing from both nodes saves 0.24 s for 70% more datagrams. Where CPU sets the reach time, as with a whole cluster on
one machine, those datagrams cost more than 0.24 s. All three modes stay, as `push_mode`.

## Details that matter

- **The standby's delay starts when the device reaches the head of the standby's own queue.** Counted from the commit,
  it would expire for every device that an overloaded primary has not reached yet, and double the load at the worst
  time. All nodes work through the same bitmap in the same order, so their queues move together.
- **The gateway keeps no round-trip estimator.** A push is rare, so its estimate would be empty when it is needed. The
  device measures every keepalive and reports its smoothed value.
- **The first three timeouts do not double.** p99 needs a third attempt at 5% loss, and the pace per node, not the
  backoff per device, protects the network.
- **A confirmation touches no queue or timer.** It raises one number in the observations, and the timer finds that when
  it fires. A confirmation from the other node's digest thus cancels a retransmission with no further code.
- **A confirmed index counts only if it has the epoch of the device's state and is not above it.** Otherwise
  a device that arrives from a region with a longer log would never get a push.

## Retry budget

The first run on real processes (1M devices in one region, 340,586 commanded) met a machine with a load average near
100 from other work. The simulator fell seconds behind, so confirmations were late but not lost. Every timer expired: one
simulator thread logged about 124,000 transmissions for 28,000 applied commands, and the later steps never completed.
We had assumed that the pace per node was enough to protect the path. It is not, since the pace is set for the best case.

Retransmissions and delayed standby pushes now need a token. The first confirmation of a command earns one, tokens decay
in about a second, and a fixed rate of 2.5% of the pace keeps retries going when nothing is confirmed. Measured on the
simulated network above with 3,000 devices and a pace of 3,000 per second, which scales the default to that size:

| Case | Without: p95, p99, ms | Pushes per command | With: p95, p99, ms | Pushes per command |
|---|---|---|---|---|
| Normal | 630, 830 | 1.20 | 630, 830 | 1.20 |
| One node stops | 990, 1,270 | 1.18 | 990, 1,270 | 1.18 |
| A third of the devices has just gone offline (times of the others) | 630, 850 | 5.46 | 630, 1,140 | 2.18 |
| Every datagram suddenly takes 1 s longer | 2,720, 3,020 | 7.35 | 4,260, 4,500 | 2.37 |

It costs nothing in the first two cases. In the last it cuts the load to a third and delays the recovery of real losses
by 1.5 s. That row overstates the cost, because the simulated delay does not grow with the load as a real queue does.
We have not repeated the overloaded run on real processes.
