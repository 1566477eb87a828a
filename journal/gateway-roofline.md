# Gateway roofline

Written before the gateway, to decide its structure. The unit costs come from earlier research on a 32-vCPU AMD EPYC
KVM guest over loopback and were not measured on this code. [gateway-profiling.md](gateway-profiling.md) has our
measurements.

## Unit costs

| Work | Cost |
|---|---|
| One datagram out and one in, batched system calls, no cipher | 7.4-8.2 µs |
| The same with AES-CCM in both directions | 9.3-10.1 µs |
| The same with one system call per datagram | 10.9-11.2 µs |
| The same when every datagram wakes a sleeping thread | 34 µs |
| A cache miss on a per-device array | about 0.1 µs |

The kernel is three quarters of the floor, and a wake-up costs more than everything else together.

## The event

1.2M commands; the largest region has 36% of them, 144,000 per node.

- **Network.** One attempt succeeds with probability 0.95² = 0.9025, so p95 needs a second attempt and p99 just
  reaches a third. The round trip has a median near 100 ms and a p95 near 350 ms. A retransmission timeout of 300 ms
  puts p95 near 0.45 s and p99 near 0.8 s. CoAP's default of 2-3 s misses the target by itself.
- **Datagrams.** Loss adds 11%, retransmissions that were not needed about 8%, standby pushes about 5%: 1.25 exchanges
  per command. At 10 µs that is 12.5 µs per command, and 15 CPU-seconds for the fleet. Pushing from both nodes at once
  would cost over 22 µs, above the budget of 20.
- **Threads.** A node of the largest region needs 1.8 CPU-seconds. One thread misses the target; four need 0.45 s.
- **One machine.** The simulator pays about the same per exchange, so 32 cores need about 1 s for both sides.

Floor of the reach time, after the commit: about 0.7 s on separate machines and 1.3 s on one.

## Idle

5M devices keep two sessions alive every 25 s: 400,000 exchanges per second, or 8,300 for each of 48 threads. They
arrive 120 µs apart, so an event-driven thread sleeps between any two.

| Design | Cores |
|---|---|
| Wake up per datagram | 13.6 |
| Wake up per datagram, and again for the hand-off to the shard and for the barrier | over 20 |
| Poll every 5 ms, about 40 datagrams per pass | 4 |

Polling adds 2.5 ms on average to a round trip of 100 ms.

## Memory

The budget is 300 bytes per device and node, for everything. The gateway's share should stay under half: two keys and
a nonce base (45 bytes), replay window and sender sequence number (16), address (18), retransmission and rate-limit
state (16), observations (32).

## Consequences

1. Several single-writer shards per node, on primitive arrays.
2. Shard threads poll on a fixed period while lightly loaded and run without pause under load. Nothing else wakes them,
   so a hand-off between shards or from the barrier costs a queue operation and no system call.
3. One barrier and one digest stream per node, each at a bounded rate that does not grow with the fleet.
4. No per-device queue or timer object. Work is a slot number in a FIFO or in a timing wheel.
