# One record per session, and batches

## Problem

A shard spent 14 to 17 µs per command, and [a prototype](reports/device-path.md) 6 to 8. We expected to halve the cost.

**A datagram became only 6 to 8% cheaper.** The prototype's gain came mostly from what it left out: barriers, observations, readings and the shadow table. Most of what a command gained is from [fewer pushes](congestion-control.md).

## Design

- One record of 128 bytes per device holds its OSCORE session, address, rate limits, reading fingerprint and push state. It replaces seven arrays and maps.
  12 bytes are free, for a start number and for the marks of a restored session, and the node's rank has room for a third session.
- Datagrams pass between shards in batches of up to 32, and each batch's records, observations and shadows are prefetched.
- A waiting push is a bit in one of six bitmaps, and a timeout is a FIFO entry for 32 slots. A bitmap of confirmed slots retires those entries, and classifies requests.
- A shard takes 4,096 changed devices per pass. In cold code on a busy machine, taking all at once seems to have delayed the first push by about 0.3 s.
- CoAP responses have a second socket on the same port, which a classic BPF program selects.

## Roofline and result

One cell of 1.25M devices and its simulator on 8 cores of a busy machine, with 347,000 commands per step. Times varied by a quarter between runs, so we compare `perf` samples with the kernel's share, whose work per datagram is unchanged. One run each.

| Share of the shards' samples, % | 0.3.0: burst; idle | Records, batches and bitmaps | And prefetching of requests, replies and standby checks |
|---|---|---|---|
| `sendmmsg` and `recvmmsg` | 49.5; 42.7 | 49.1; 44.3 | 52.9; 46.6 |
| Cost per datagram, against 0.3.0 | 1; 1 | 1.01; 0.96 | 0.94; 0.92 |

A send costs the kernel about 4.4 µs on loopback, and a receive 1.2 µs. With 1.2 pushes and 1.1 confirmations, **the kernel alone takes 6.6 µs per command**. AES takes 9% of a shard, and nothing else over 4%.

Digests prefetch too, since one cache miss was half of their thread's samples. Its 0.05 to 0.07 cores changed by less than the noise.

| The same runs | 0.3.0, two runs | Now, one run |
|---|---|---|
| First event, p95, s | 3.31, 3.05 | 2.84 |
| Second event | 2.37, 3.57 | 2.35 |
| Cancels | 1.69 to 2.90 | 1.67, 1.70 |
| Pushes per command | 1.23 to 1.71 | 1.15 to 1.22 |
| Shards, µs per command, net of idle | 11 to 23 | 13 to 15 |
| Idle cores of the shards, per million devices | 0.9 to 1.2 | 0.9 to 1.1 |

The later run also has a faster first round. The targets of 15 µs for the whole server and of 0.8 idle cores per million are missed. We have no pair of runs at 5M for this change alone.

## Why the idle cost rose after 0.2.1

The shards take 62% of an idle cell's CPU, and sending takes 35% of a shard. Since 0.2.2 the primary [answers every keepalive](cost-of-answered-keepalives.md), which raised a young fleet's traffic from 6.8 to 8.9 datagrams per device and minute.
At 6.5 µs each, those 2.1 datagrams are 1.1 of the 2.7 added cores at 5M. We did not attribute the rest. Each answered sync also waits for a barrier, and is looked up twice. The digests' own thread has 3% of the idle cost.
In a burst the machine is saturated, so the cores that idle work takes lengthen it in proportion. Only firmware that needs fewer replies removes that part. The benchmark's fleet is under 2 minutes old, so it also sends twice the keepalives of a settled one.

## Past capacity

A request was already dropped before its decryption. Dropping it before its copy as well would save 40 ns beside the kernel's 1,200, so we did not build that. The gain is in not reading it at all.
With their own socket, confirmations no longer force a shard to read requests during a burst. It now reads one batch of requests per batch of pushes, instead of four.

**On real processes this did not keep the useful rate level.** Three voters with 700,000 devices shared one core, in one run each, side by side:

| p95, s | Before | After |
|---|---|---|
| Event; cancel, on two cores | 4.2; 2.6 | 3.5; 1.5 |
| On one core. The cancel follows the event by 20 s | 22; 36 | **46**; 32 |

Each node's shard got 8 to 10% of the core, and surveys, the compiler and RPC most of the rest. It sent about 2,000 pushes a second, and still read every request: 1,000 to 3,000 handshakes a second kept it reading ahead.
The next step is to bound that while pushes wait.

In the capacity model, with 1M devices on three nodes of 0.35 cores, a cancel took 6.4 s instead of 10.6 s (p95), and 1.65 pushes per command instead of 3.1. The rate of answered syncs stays at 56,000 to 57,000 a second from twice to ten times the capacity, as before.
`cancel-in-storm` on 0.4 cores took 53 s instead of 100 s. On 1 core its event took **7.6 s instead of 4.3 s**, at a scale at which one pass outlasts a send window; we did not trace that.

## Wrong guesses

- Our first prefetching did nothing for requests. Their traffic class ran two at a time, below the least batch. A class that is alone now gets the whole pass, and a batch is prefetched when it starts.
- Checking a standby's devices every 0.5 s took 5% of a shard in a burst. It now checks only once it has nothing else to send.
- `ReadingsStallTest` failed after an unrelated change of the random numbers. Its limit had held for 1 of 9 seeds: with a slow log, an unanswered upload doubled the traffic of 0.2.2's firmware.
  An upload now gets an answer after a second, and the peak is 1.3 to 1.4 times the idle rate in three seeds, instead of 1.4 to 2.7 in nine.
