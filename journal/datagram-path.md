# The datagram path

## Problem

A shard spent 7-8 µs per datagram, against about 3.5 µs for a bare `recvmmsg` and `sendmmsg` loop, and allocated 600-800 bytes for
each in the protocol alone. The targets at 5M devices were 15 µs of server CPU per command and 4 idle cores.

**The allocation is gone, and the CPU target is missed.** A datagram now takes 6.0 µs in a burst, and a command 20-25 µs.

## Result

One region, three nodes with 8 shards each, 600,000 devices, 240,000 commands per step, the links of `peak-event.yaml`, loopback, on a
32-core machine with no other users. Three runs each, without a violation. The first two columns alternated, and differ in much besides
this work. The last ran later, on 20 cores beside an MQTT benchmark on 8 others.

| | 39bdb798 | 39f9172d | cf1a082c |
|---|---|---|---|
| Shard µs per datagram, burst | 7.9-8.2 | 6.4-6.5 | 6.0-6.1 |
| The same, idle | 9.6-9.8 | 6.7-7.0 | 7.1-7.3 |
| Datagrams per command, net of idle | 2.2-2.4 | 2.9-3.0 | 3.0 |
| Server µs per command, net of idle | 25.7-29.4 | 25.4-26.5 | 20.4-25.1 |
| Idle cores: shards; all threads | 0.65-0.70; 1.00-1.09 | 0.39-0.41; 0.81-0.94 | 0.37-0.39; 0.77-0.90 |
| Cancel, p95 | 0.96-0.99 s | 0.59-0.66 s | 0.59-0.75 s |

[Earlier retransmission](overload-policy.md) spent the cheaper datagram on a shorter reach time.

## Roofline

The shares come from one burst profile (3,288 samples, five shards, a busy machine), scaled to 6.0 µs. Other profiles put the kernel at 36-56%.

| Stage | Roofline, µs per datagram | Measured |
|---|---|---|
| Kernel: send, with loopback delivery, and receive | 2.4-4.2, an echo loop | 2.0 + 0.7 |
| Sleep and wake-up | 0.1: 25 µs per 256 datagrams | 0.7 |
| Copies and the hand-off between shards | 0.3: three cache lines from another core | 0.3 |
| AES-CCM with key expansion | 0.13-0.24, in C | 0.2 |
| Codecs and the session record | 0.25: two cache misses | 0.5 |
| Other per-device tables | 0.2: two records | 0.6 |
| Scheduling, queues and timers | 0.1 | 0.9 |
| Sum | 3.5-5.4 | 6.0 |

Only the rooflines of the kernel and of AES were measured, in earlier prototypes. At 3 datagrams per command and 4-8 µs in other threads,
15 µs would need a shard at the bottom of this range. The profile is flat; the largest remaining effect is the number of shards.

## Each change alone

Five nodes of one cell ran five variants at once, with 149,000 devices and two shards each. The machine was busy (load 40-80 on 32 cores), so
only the ratios within a run mean anything. Shard CPU of three runs, with the variants rotated among the nodes:

| Change | Against | Idle | During events, idle work included |
|---|---|---|---|
| AES keys expanded in place | Netty, public AES API | -5 to -7% | -2 to -9% |
| Batch sockets, pooled hand-off, 8-byte addresses | The same | -18 to -23% | -4 to -12% |
| Idle sleep of 40 ms instead of 10 | The row above | -27 to -34% | +2 to -4% |
| All three | Netty, public AES API | -48 to -51% | -12 to -24% |

- **Frequent polling for 1.5 s after a change, not 3 s:** -7% in one such run. A 20 ms interval gained 6% but delays retransmissions, and 1,024 datagrams
  per wake-up another 3%.
- **Flyweights** removed the last 100-270 bytes per step. Their CPU gain was not measured alone.
- **Prefetching each batch's device state** (7c681339, removed again): 6.1-6.6 µs in a burst against 6.0-6.1, and 6.5-7.4 idle against 7.1-7.3, in three alternating
  runs at 600,000 devices. We had expected a dozen serial cache misses per sync to overlap.
- **Fewer shards** cost less. In one run with 30,000 devices per node, 1, 2, 5 and 8 shards took 30, 38, 46 and 49 µs per command, and 13, 18, 26 and 32 millicores
  idle. The default stays, since a large burst needs the threads. One thread that drives several shards while the load is low is untried.
- **Steering by BPF instead of the hand-off** was not built. The hand-off is 6% of a shard, and must remain for hellos and for the simulator's segmented sends.

## AES key expansion

Every datagram has another key.

| Option | Cost | Safety |
|---|---|---|
| `Cipher.init` | 0.25 µs and 540 bytes more per step than the next | Public API. It indexes the S-box and 4 kB of decryption tables with key bytes |
| **The JDK's block function, with round keys overwritten in place** | 0.5-0.6 µs per protocol step | The same AES-NI code; the expansion indexes only the 256-byte S-box. It needs a private class |
| Cached schedules | As fast, in a prototype | No lookups after the handshake, but 352 more bytes per session |
| C with AES-NI | 0.17 µs faster, in a prototype | Constant time, but native code to build for each platform |

The choice is not constant-time, and neither is the JDK's own expansion. Each engine checks itself against the public API when it is created, since a JDK that kept
its round keys elsewhere would silently use the zero key. Without `--add-opens`, as in an embedded agent, the public API is used.

[OpenSSL has since replaced](server-cost.md#aes) the private class.

## Protocol steps

`SessionBenchmark`, with round keys overwritten in place. One thread, 1,000,000 sessions in random order, without sockets, on a 32-core AMD EPYC virtual machine. Times are medians of
the last pass of three runs. A session takes 72 bytes on a node, and its address 8 for IPv4 or 24 for IPv6. Addresses that change take as much again.

| Step on the node | CPU time | Allocation |
|---|---|---|
| Write a push | 0.6 µs | 0 |
| Verify a confirmation | 0.5 µs | 0 |
| Verify a sync | 0.6 µs | 0 |
| Write a sync reply | 0.5 µs | 0 |
| Open a session, with key derivation | 3.0 µs | 810 B |

## Allocation

Records and reusable decoders implement the same view interfaces, and the records' codecs call the flyweights', so each format is written once. We did not rely on escape
analysis, which cold code lacks. Pooled objects return only when a request ends explicitly: a forgotten one is garbage, whereas the opposite default could send
one device's reply to another. Less obvious sources:

- fastutil's FIFO queues shrink, and so reallocate in every burst.
- Capturing `errno` allocated 40 bytes per system call in `AllocationTest`.
- `this::method` as an argument allocates at each call.

## MQTT

The target was 0.8 of Mosquitto's CPU per command, from 1.2. **It is missed.** `bench-brokers mqtt mosquitto` at cf1a082c, on 12 cores of a busy machine:

| Run | Gridshed, µs | Mosquitto at QoS 1, µs | Ratio |
|---|---|---|---|
| 1 | 118 | 106 | 1.11 |
| 2 | 117 | 91 | 1.29 |

Six runs on 8 cores of the other machine, which lacked Mosquitto, gave 71-80 µs, against 89-96 published for be5a727 on a similar one. The MQTT threads take 48-52 µs of that, and the
fixed cost of a step most of the rest.

| Share of the MQTT threads, before | Change |
|---|---|
| Kernel and BoringSSL, about 45%: the roofline | |
| JSON tree for a publication, 6.5% | Written directly |
| Netty's MQTT encoder, 7% | PUBLISH is framed in one buffer |
| Netty's leak detector, 2% | Off |
| JSON parsing, 6% | No set of names for finding duplicates |
| `SslHandler` itself, 8% | Kept: half of that does not justify our own TLS state machine |

These were not measured one by one. With fewer than four cores per node, as in both benchmarks above, Netty stays in C1; a node that compiled everything used
23% less in its MQTT threads (one run). The early retransmissions that suit UDP only queue behind the original on TCP, so an MQTT push is repeated after 600 ms.

## Timer wheels

ns per timer, in the last three of five passes of a microbenchmark with 250,000 timers, on a busy machine:

| User | Its own wheel | `TimerWheel` | Decision |
|---|---|---|---|
| Fleet deadlines | 139-172 | 90-131 | Merged: 8 bytes per timer instead of 16 |
| Gateway timers | 22-27 | 33-56 | Merged: 0.1% of a command, and it no longer allocates |
| Fleet tasks | 26-36 | 35-39 | `TaskWheel` stays: it holds objects, and prefetches for a whole tick |

## Mistakes

- Polling less often lowers the idle cost, and so raises the cost per command net of idle, although the total falls.
- Several runs on the busy machine were void: the simulator lagged by seconds, and retransmissions dominated the profile.
- One of those, over MQTT, reported 372 violations of P4 while its simulator lagged by up to 1.6 s. We suspect that `lag_us` omits the delay of the fleet's MQTT threads, but had deleted the
  device log. The eight later MQTT runs had none.
  The violations remain unexplained, and no reproduction was tried. From reading the code: `DeviceConnection.publishMessage` tests the deadline on the I/O thread directly before `writeAndFlush`,
  so only a stall between the two or a full socket buffer delays a write. `EventLoop.getLagMicros` does omit the time for which a publication waits for a `fleet-mqtt` thread.
  The five printed rows are 1.16 s after the acknowledgement, against a tolerance of 1 s plus `lag_us`, so 0.17 s of omitted delay would account for them.
