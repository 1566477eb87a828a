# Why one machine became slower after f5ea7f3c

## Problem

The first alternating comparison with f5ea7f3c at 5M devices showed reach times 1.1 to 1.8 times as long, and one run collapsed. [The manual](performance-of-earlier-releases.md#5m-and-10m-devices-on-one-machine) has all runs.

## Roofline

A burst saturates the machine, so its length is the commands' CPU time over the cores that the idle load leaves. CPU-seconds of 8 s before and after the second event, in the pair that the host did not delay:

| Threads | f5ea7f3c: before; after | ae5506f5: before; after |
|---|---|---|
| Gateway shards | 22; 45 | 50; 80 |
| Surveys | Under 1; 3 | 5; 3 |
| All servers | 38; 70 | 78; 125 |
| Simulator | 25; 51 | 49; 79 |
| Free cores before the event | 24 | 16 |
| The event's net CPU time over those cores, s | 2.4 | 4.8 |
| Measured p95, s | 2.1 | 3.4 |

The estimate is high because idle work waits during a burst. The net cost rose by a third in this pair, and by 4% in the first.

## Cause

Since 63428e01, the primary answers every keepalive instead of every fourth. That is what brought a dispatch [after the loss of two nodes](lost-nodes.md) from 72 s to 18 s.
We had expected equal idle CPU, because requests fall by a fifth. But they fall only once a device has probed its router, and a reply costs more than a request:
in a profile of one node with 180,000 devices, building replies had 29% of the shards' samples and sending them 33%, while receiving, verifying and handling requests had 30%.

`simulate-capacity quiet` with three nodes and 1.71M devices, 70 to 130 s after the first boot:

| Per second | f5ea7f3c | 44df8a5a |
|---|---|---|
| Datagrams from devices | 139,000 | 158,000 |
| Completed syncs | 19,000 | 87,000 |

On real processes with a reading each 300 s, traffic fell from 6.9 datagrams per device and minute to 5.2 within 5 minutes. The benchmark's events fall within the first 2, as would an event after a regional outage.
We did not compare settled fleets at 5M.

## Options

| Option | Verdict |
|---|---|
| Answer every second keepalive | Not built. It would miss the 30 s after the loss of two nodes, and robustness comes first |
| A short acknowledgement instead of the state, for a current primary | Not built. The device must say when it needs region time, which changes the protocol, and the system call and most of the cipher remain. We estimate 10% of a shard |
| Keep the region's survey unless periods of over 0.2% of its candidates were removed | Built. Each late confirmation of a cancel had discarded it. **No gain was measured:** surveys took 5 CPU-seconds instead of 6, and the second event's first command 0.77 s instead of 0.84 |

## Wrong guesses

- That the discarded survey explained the second event's first command, which takes 0.8 s instead of 0.35. That delay is not traced. Its acknowledgement also takes 0.5 s instead of 0.14, so it lies in the quote or before it.
- That the simulator's object alignment or the servers had cut the rate of connections at 10M to [21,000 a second](simulator-cost.md#toward-20m-devices-missed). With the default alignment and boot window it is 52,000, against 76,000 at f5ea7f3c, and at 5M the rates are equal.
  We did not separate the alignment from the window.

## The collapse

Its causes have been [traced and fixed since](overload-collapse.md).

In the second pair, ae5506f5 was overloaded from its first event to the end of the run, with 569 violations of P4. Its simulator already took 13 cores before that event, and later did no work for 8 s while one collector thread ran.
The host delayed both runs of that pair equally. The output that we kept has the count of the violations, but not their cases. We could not tell whether the host, the simulator's heap or the devices' repetitions sustained the overload.

One observation points to the repetitions. Two regions of 140,000 devices ran side by side on starved cores. The devices of f5ea7f3c stayed at 7 datagrams a minute between the steps, and those of 44df8a5a reached 41.
Only the latter region had elections, so this is no controlled comparison. A device that expects every reply repeats every request that a slow node does not answer, where a heartbeat was never repeated.

At 10M, the simulator's live heap of about 22 GB probably exceeds its old generation of 21 GB. A larger heap was not tried at that size.
