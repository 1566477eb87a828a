# Shortening a burst of 1.4M commands on one machine

**Problem.** At c091634, 5M devices on a 32-vCPU machine took 6.3 s (p95) for a first event, 3.9 s for its cancel and 6.5 s
for a second event, against a target of 3 s. [shared-machine.md](shared-machine.md) has the work up to that commit.

The machine is an AMD EPYC (family 26) virtual machine. Unless stated, each row below is **one run**, while builds used up to
9 of the cores, so differences under about 0.5 s mean nothing. Runs marked 3.6M had 3.6M devices on 23 cores.

## Roofline

| Quantity | Measured |
|---|---|
| CPU per datagram in a burst, sender and receiver together | 15-17 µs: 9 in the simulator, 7 in the gateway |
| Of that, in the kernel | 44% on both sides |
| The largest items outside it | Cache misses in the agents' objects, about a quarter of the simulator; the AES key schedule, 4.6% of each side |
| Datagrams a second with every core busy | 1.25M on 23 cores, 1.45-1.7M on 32 |
| Pushes per command, from the nodes' counters | 1.3-1.4, where loss alone needs 1.11 |
| Datagrams per command | about 2.6 |

1.4M commands are 3.6M datagrams, or 2.1-2.5 s of the whole machine with nothing else to do. Idle traffic was 0.8M datagrams
a second, and 1.2M while devices uploaded, so it took more of the machine than the event did. The profile was flat. That
left two levers: fewer idle datagrams, and no time lost between the last first push and the second attempts, which decide p95
when one exchange in ten is lost.

## Fewer idle datagrams

| Option | Datagrams per device and minute, with 60 s readings | Verdict |
|---|---|---|
| Two sessions, each answered every 25 s | 11.6 | The start |
| Adaptive keepalive up to 75 s | about 6.6 (computed) | Rejected as the default. A standby is unreachable during a probe that fails. By our estimate that leaves about 3% of a region waiting for up to 30 s if a node dies in the minutes after a storm. It also ages the live measurement. |
| Readings inside syncs | 9.6 (computed) | Not built: a sync's reply would wait for a commit. |
| **Heartbeats** | about 7 | Chosen |

A router needs only the outbound datagram. So three of four keepalives are not answered, unless the node has news, and an
upload replaces the primary's heartbeat. The status still arrives at least every 25 s. The price: a device notices a dead node
after up to 100 s instead of 25 s. Its other node reaches it meanwhile, and the handshakes after a failure spread over four
times as long. A device with one session, a curtailment or a backlog keeps full syncs with its primary.

We missed that readings go to the primary alone. After a leader's power loss, a small end-to-end test verified 19% too little, 30 s
after its cancel. Uploads kept going to the dead node. An unanswered upload now starts a full sync. Three runs each: -7%, -10% and -15%
without that, and +6%, +4% and +5% with it. We have not explained the remaining excess in this 25 s event. The change came after
all figures below, and adds about one sync per ten uploads at 5% loss.

## Each step

Reach p95 in seconds, for events and then for cancels.

| Change | Size | Events | Cancels |
|---|---|---|---|
| Before (d087fa9) | 3.6M | 5.4, 5.3, 4.3 | 5.4, 4.8 |
| Heartbeats. Idle traffic fell from 580,000 to 345,000 datagrams a second, and from 880,000 to 560,000 during uploads. | 3.6M | 3.8, 3.5, 3.9 | 2.9, 2.7, 3.1 |
| Simulator with compressed references and 8 nice levels ahead of the gateways (was 2); IPv4 sockets, which were not kept | 3.6M | 3.1, 3.4 | 3.3, 2.7 |
| No reply to a heartbeat whose push is imminent; a pace of 150,000 pushes a second instead of 400,000; history writers at low priority (ee08f1f) | 5M | 5.0, 4.9 | 3.9 |
| Devices dealt to the simulator's loops in blocks; a descheduled shard keeps its pace; a gap of only 3 nice levels (9dd3e89) | 5M | 5.7, 5.6 | 4.4 |
| The queueing delay decays in 0.8 s instead of 4 s; current uploads time out after 5 s instead of 1.5 s; history is written 6 s after each batch; 8 nice levels again (e422ba8). No builds ran. | 5M | 3.3, 2.7 | 2.9 |

The last three rows each hold several changes, whose separate gains are unknown. The time of each device's first push, second
push and confirmation, from the history, showed what each was for:

- **At ee08f1f the median was 1.8 s and p95 was 4.9 s.** Nodes push in the order of enrollment, and each simulator loop held one
  range, so a burst hit one loop after another. And the last first pushes left at 5 s while cores were idle. We attribute that to
  the pace: a shard that waited for a core kept only 20 ms of its allowance, which the lower pace had made too little.
- **At 9dd3e89 all first pushes had left by 2.8 s, and p95 got worse.** Second pushes left at 5-7 s. The simulator had queued for
  2 s, and the estimate of that delay, which extends every timeout, outlasted the queue. Meanwhile uploads timed out and came back.
- **At e422ba8** 98% of second pushes had left by 3.2 s.

## Three alternating runs

`./gridshed bench --set telemetry.history_h=0` at 5M, on another, otherwise idle 32-core machine. Reach p95 in seconds, one value per
run. The host delayed that machine's vCPUs during the first run of c091634.

| Commit | First event | Cancel | Second event | CPU-seconds of the whole run |
|---|---|---|---|---|
| c091634 | 6.1, 10.3, 7.0 | 8.2, 8.2, 5.2 | 14.5, 5.7, 5.7 | 8,300, 5,600, 5,260 |
| ee08f1f | 3.4, 3.7, 4.4 | 3.3, 2.7, 3.9 | 5.6, 5.0, 3.2 | 3,790, 3,800, 4,060 |

A second series, on another such machine:

| Commit | First event | Cancel | Second event |
|---|---|---|---|
| ee08f1f | 3.4, 4.3, 4.1 | 3.3, 4.2, 3.1 | 3.9, 3.9, 3.5 |
| eec9cec, which includes e422ba8 | 3.4, 3.7, 5.0 | 3.3, 4.4, 3.3 | 3.2, 3.8, 3.0 |

**So the single run at e422ba8 was our best, and overstates the last two steps.** Much of its gain came from the absence of builds.
On an idle machine those steps gain about 0.4 s for a second event, and nothing that we can show for a first event or a cancel.
The target of 3 s is missed.

## All figures at eec9cec and e422ba8

The storms ran once each, at e422ba8.

`./gridshed bench --set telemetry.history_h=0`, with 1.4M devices selected:

| Three runs at eec9cec | Target | p95 | p99 |
|---|---|---|---|
| First event after a start | 3 s, 4 s | **3.4, 3.7, 5.0 s** | **4.4, 4.3, 6.5 s** |
| Its cancel | 3 s, 4 s | **3.3, 4.4, 3.3 s** | 3.9, **5.1, 4.6 s** |
| Second event | 3 s, 4 s | **3.2, 3.8**, 3.0 s | **4.2, 4.6**, 3.4 s |

| The same runs | Target | Range |
|---|---|---|
| Server CPU per command: first event; cancel; second event | 27 µs, a third of Mosquitto's | **47-55**; 9-22; **27-35 µs** |
| Server CPU before a step | | 5.1-9.7 cores |
| Live heap per device and node | 300 bytes | **306-309** |
| Import | 30 s | 29.5 to **32.4 s** |
| Simulator: cores; lag, p99 | | 8.0-8.1; 0.8-1.4 s |

`./gridshed bench NAME --set telemetry.history_h=0`, on a second machine of that size:

| Measure | Target | `reconnect-storm` | `storm-burst`: half return in 2 s | `storm-flood`: 1% of devices flood |
|---|---|---|---|---|
| Dispatch, worst region: p95, p99 | 4, 6 s | **4.8**, 5.6 s | **6.0, 12.3 s** | **6.5, 7.3 s** |
| Cancel, worst region | 4, 6 s | 4.0, 4.5 s | **4.4, 7.2 s** | **5.5**, 6.0 s |
| Returning devices hold their state, p95 | 3 s | 2.7 s | **20 s** | **14 s** |
| Backlog durable: 99% of devices; all | 45 s | not computed; **48.6 s** | 44 s; **not all within 70 s** | 43 s; **not all within 70 s** |
| Status, p99: device; event | 50 ms | **184 ms; 308 ms** | **429 ms; 340 ms** | **113 ms; 349 ms** |
| Live heap per device and node | 300 bytes | 291 | 285 | 287 |
| Simulator: cores; lag, p99 | | 7.9; 0.3 s | 8.9; 0.4 s | 9.2; 0.8 s |

The two variants have their dispatch and their cancel within one storm. Status crosses a 40 ms round trip to the farthest region.

## Postponing routine requests

Strict priorities act only within a shard. A shard that waited for its pace, or had finished, still answered keepalives and uploads, and the
counters showed all of them being served during a burst. Now a burst postpones them for 2 s, which is below their timeout. Reach p95 in seconds, 1.25M
devices, on two slow 8-core machines in opposite order:

| | First event | Cancel | Second event |
|---|---|---|---|
| Without | 7.5, 5.8 | 4.4, 3.5 | 6.6, 5.4 |
| With | 5.5, 5.7 | 4.7, 3.7 | 4.1, 4.9 |

Events gained in all four pairs and cancels lost 0.2 s in both. The first machine's gain is partly a change in its speed.

## Wrong guesses

- We took 3.6M devices on 23 cores for a scale model of 5M on 32. The last 9 cores added only 15-35% of throughput. Builds had
  some of them, and we suspect that the vCPUs are hardware threads of 16 cores.
- A lower pace was right for separate machines, whose links dropped a faster burst, and we assumed that it could not bind here.
- Raising the retry budget's fixed rate from 2.5% to 7% of the pace failed the congestion test, and was dropped.

## What is left

- **Segmentation offload in the simulator.** A loop sends about 100 datagrams per pass, to 12 nodes and in several sizes, so groups
  would hold about three. We estimate 7% of the machine, for Linux-only socket code. A server cannot use it, since real devices
  do not share an address.
- The simulator pauses for 0.2-0.35 s for a young collection every 10-15 s, and that is charged to the servers.
- A first event is about 0.5 s slower than later ones, and costs the servers about 20 µs more per command.
