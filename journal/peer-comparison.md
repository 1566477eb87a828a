# Comparing with MQTT brokers

## Problem

The usual way to command devices is a broker, so a gateway of our own must show that it is cheaper. The first comparison could
not: Gridshed's steps over MQTT ranged from 38 to 122 µs per command, around Mosquitto's 75-82, and single CoAP steps came out
negative. Reconnects and memory were not compared. [docs/performance.md](../docs/performance.md) has today's figures.

## Method

A process may hold 20,000 open files, so a broker gets 15,000 devices. At that size one step costs Gridshed about a CPU-second,
and its six idle processes used five in each 8 s window.

| Choice | Reason |
|---|---|
| An event or cancel every second for 20 s, instead of one every 17 s | The signal becomes as large as the idle cost that is subtracted |
| One idle phase of 25 s, at the end | It spans a keepalive interval, and the compilers are quietest then, so the net figure errs against Gridshed |
| The gross figure beside the net one | A confirmation replaces keepalives, so the subtraction can flatter |
| Only confirmations before the next step count | A later one may answer the next command |
| A reconnect is a reboot behind a link that is down | Otherwise a CoAP device keeps its sessions and needs one exchange, against a TLS handshake |
| CoAP again at 200,000 devices | A step has a fixed cost (HTTPS, two Raft groups, a round, digests) that a broker does not have |
| Memory as growth from the empty server, live heap plus malloc | A JVM's resident set shows its heap settings, and the heap alone leaves out BoringSSL's state. The resident set is reported too |

The brokers get their cheapest documented mode: no authentication, no storage, queues that drop nothing, and Nagle's algorithm
left on in Mosquitto. Four backend connections keep 500 commands each in flight. Mosquitto 2.0.11 from Debian and 2.0.20 from
conda-forge took the same CPU (87 and 83 µs per command, 639 and 638 µs per reconnect, one run each), but 2.0.20 held 29 kB per
device against 15 kB, so the comparison uses 2.0.11.

Three repeats over MQTT then lay within 77-81 µs per command. One figure is still noisy: the net cost of a CoAP reconnect at 15,000
devices (70-178 µs), of which the idle cost is the larger part.

## Cutting the cost of the MQTT transport

`bench-brokers mqtt --repeat-count 1`, one run per row on one 8-core virtual machine. Each row includes those above it. The
first row repeated at an earlier commit, under a profiler, gave 99 and 1,352 µs, so take differences under 15% as unproven.

| Change | Command, µs | Reconnect, µs |
|---|---|---|
| d087fa9 | 86 | 1,075 |
| Netty and Jackson in the list for the optimizing compiler (22bf857; removed again) | 87 | 982 |
| An event loop that runs out of work sleeps for the poll interval | 73 | 797 |
| X25519 alone, handshakes without delegated tasks, topic matching without allocation | 73 | 550 |

- **The handshakes were not the same.** Netty on both sides negotiated the hybrid X25519MLKEM768, and the brokers plain X25519.
  Simulated devices now offer X25519 alone. That is a correction of the benchmark, not a gain: the server still accepts the
  hybrid. The last row's three changes were not measured apart.
- **We expected most from the compiler, and commands gained nothing.** The profile is flat, and its hottest Java methods are the
  first to touch each object of a connection, which suggests cache misses: a pass over 5,000 connections reuses nothing.
- **The longer compiler list also hurt CoAP**, which runs on the same Netty classes: a first event at 400,000 devices took 3.9, 2.5,
  5.6 and 4.1 s (p95) with it, against 2.9, 1.6, 3.0 and 3.7 s in the next run without it, and later steps were about equal. We take that
  for compilation during the event, and restored the short list. A node with four cores of its own compiles everything anyway.
- What remains of a command in the MQTT threads: 41% kernel (the TCP send alone is 31%, with loopback delivery), 10% BoringSSL,
  about 11% JSON, and the rest Netty's pipeline and buffers. The kernel's share alone is over half of the 28 µs that a third
  of Mosquitto's cost allows, and the fixed cost of a step adds about 25 µs at this size (CoAP: 43 µs at 15,000 devices, 18 at
  200,000). A codec of our own could not close that gap, so we did not write one.

## The whole comparison at 9dd3e89

Median (range) of three runs, on another 8-core virtual machine than today's figures:

| Server | Devices | µs per confirmed command | At QoS 0 | µs per reconnect | Added kB per device | Resident kB per device |
|---|---|---|---|---|---|---|
| Mosquitto 2.0.11 | 15,000 | 82 (81-82) | 61 (60-66) | 607 (553-613) | 15.0 | 15.7 |
| HiveMQ CE 2025.5 | 15,000 | 116 (93-117) | 80 (67-82) | 1,208 (1,075-1,375) | 17.2 (13.9-17.6) | 67 |
| Gridshed, MQTT | 15,000 | 77 (77-81) | | 684 (633-748) | 12.9 (12.3-13.8) | 232 |
| Gridshed, CoAP | 15,000 | 43 (37-45) | | 168 (70-178) | 3.1 (2.8-3.7) | 220 |
| Gridshed, CoAP | 200,000 | 18 (14-20) | | 56 (50-61) | 1.3 | 17.4 |

At be5a727, a command at 15,000 devices cost about a quarter more over both transports, and 8% more at 200,000, while Mosquitto's
median stayed within 4%. That suggests a higher fixed cost per step. We did not run the two commits in turn, and single runs of
Mosquitto differed by a third on the second machine, so it may also be noise.

## Mistakes

- The total of `GC.class_histogram` includes filler objects, the gaps that the parallel collector leaves uncompacted: 9 MB on a
  node with 15,000 devices. Earlier figures for the live heap include them.
- A test that ran `jcmd` against its own JVM hung, probably because the histogram streams its output while the reader of the pipe
  is stopped at the same safepoint. The parsers are tested on text instead.
