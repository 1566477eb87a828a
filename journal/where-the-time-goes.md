# Where the main job's time goes

`benchmarks/time_breakdown.py ./gridshed DIR` at 5bce6d5b: the fleet and network of `peak-event`, with 5M devices, of which an event selects 1.4M. The hold is cut to 70 s, and devices upload no history.
**All 15 servers and the simulator shared one otherwise idle AMD EPYC virtual machine with 32 cores.** No cluster was available, so this is the brief's fleet but not its hardware, and the network is loopback.
The device log names no node, so the "machines" that finish a phase are the devices and the four regions. Three values are three runs in order. No run had a violation.

| Phase | Limit, s | 50% done, s | 90% | 99% | Last | Cores up to the 90%: computing / kernel, mostly sending / disk / idle | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 5 | One request | | | 19.1, 20.2, 19.9 | 40-48% / 6% / 0% / 46-54% | No tail. It waits for its own serial steps |
| Connect | 12 | 24, 25, 24 | 49, 50, 50 | 54, 55, 55 | 56, 56, 58 | 49-50% / 31-32% / 0% / 18-20% | No tail: the rate is constant |
| Dispatch | 1.3 | 1.8, 2.0, 2.2 | **2.7, 3.2, 3.6** | 3.5, 4.2, 4.7 | 86, 97, 36 | 57-58% / 33-34% / 0% / 8-9% | More work in the large regions; then lost datagrams |
| Hold | | | | | 70 by design | 28-31% / 17-19% / 0% / 50-55% | |
| Cancel | 1.2 | 1.3, 1.2, 1.5 | **2.6, 2.3, 2.9** | 3.7, 3.0, 4.2 | 79, 80, 80 | 58-59% / 36-39% / 0% / 3-5% | The same; then homes that are offline |
| Verify, by region | 3.5 | 10.5, 11.2, 10.8 | | | **14.2, 14.7, 14.7** | 72% / 17% / 0% / 11% | More work: the regions finish in the order of their size |

From the request to the result, without the hold and the wait for readings, the 90% marks sum to 20 to 21 s against a limit of 6 s. Dispatch takes 2.1 to 2.8 times its limit, the cancel 1.9 to 2.4 times, and verification 4 times.

| Single requests, ms | Typical | Slowest 1% |
|---|---|---|
| Acknowledgement of the event; of the cancel (one a run) | 300-320; 510-550 | |
| A device's status (65 a run) | 54-57 | 177-189 |
| The event's status (65 a run) | 20-22 | 302-434 |

## The limits

- **Dispatch and cancel:** 1.4M commands take 1.25 exchanges each, at [10 µs](gateway-roofline.md) on each side. That is 35 CPU-seconds, or 1.1 s of 32 cores. The control path and a round trip add 0.1 to 0.2 s.
- **Connect:** 4.75M devices open two sessions of at least two exchanges each, at the same cost. The phase is timed from the first progress line, when 8 to 10% had connected.
- **Import:** the [estimate](../docs/performance.md#targets) of 1M devices a second.
- **Verify:** the 113 CPU-seconds that the result's threads used, over 32 cores. This is the limit of the present algorithm, so the hardware's is lower.

## What the busy threads did

The script reads each thread's scheduler counters every 0.25 s. Shares of the threads' time up to the 90% mark:

| Threads | Phase | Computing | Kernel | Disk | Waiting for a core | Sleeping | CPU-seconds |
|---|---|---|---|---|---|---|---|
| Gateway shards | Dispatch | 12-13% | 11% | 0% | **56-57%** | 20% | 31, 34, 43 |
| | Cancel | 11-13% | 13% | 0% | **63-65%** | 10-13% | 33, 29, 34 |
| Simulator's loops | Dispatch | 21% | 12-13% | 0% | 28-30% | 36-39% | 28, 33, 42 |
| | Cancel | 25% | 13-15% | 0% | 28-36% | 26-35% | 34, 29, 35 |

Replication used 4 to 9 CPU-seconds in each of those phases. During the hold, keepalives and uploads keep 5.5 to 6.2 cores busy in the shards and 4.7 to 5.4 in the simulator.
In verification, that traffic takes as much CPU as the result itself (119 to 129 s against 121 to 126 s in the thread pools), and the compiler another 39 to 42 s.

## The tail

Means per device of the dispatch, over the three runs:

| Devices | Until the first command arrived, s | From then to the confirmation, s | Needed a second command |
|---|---|---|---|
| The first 90% | 1.5-1.9 | 0.2-0.3 | 10-13% |
| The next 9% | 2.4-3.4 | 0.6-0.7 | 41-63% |
| The last 1% | 2.7-3.5 | 0.7-2.4 | 72-100% |

So up to 99%, a device is late because its command waited in a shard's queue. West, with 13% of the fleet, reached its 90% after 1.7 to 2.1 s, and north, with 36%, after 2.9 to 4.1 s: each region has the same number of shards.
The last 1% lost a datagram or met a pause of the simulator, whose mean lag for them was 0.02, 1.3 and 0.4 s. Of the last 0.1%, the home's link was down for 8 to 9% in the dispatch and for half in the cancel.
About 430 devices never confirmed the command, and 700 the cancel. We did not trace those singly; the scenario's outages last up to 10 minutes, and the check of P4 accepted each.

## What stands in the way

The machine is busy, not waiting: no phase waits for a disk, and shards wait for a core for longer than they run. So each core needs less to do.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| Both sides use 1.7 to 2.4 times the CPU that the commands need | 59 to 85 CPU-seconds against 35 | Less routine traffic, which takes 10 to 12 cores outside a burst. We did not separate it within one |
| The simulator takes half of that | The second table | Separate machines; it is no part of the product |
| Regions of unequal size have equal shares of the cores | West finishes 1.2 to 2.1 s before north | Shards in proportion to the devices |
| Nothing leaves before the leader has selected | The first command arrives after 0.41 to 0.65 s, and the first cancel after 0.02 to 0.07 s | [Partitioned selection](region-partitions.md) |
| Verification starts cold, beside the routine traffic | Its threads get 8.5 of 32 cores | A warm-up, and less routine traffic |

None of these was worked on. 10M devices [overload this machine](performance-of-earlier-releases.md#5m-and-10m-devices-on-one-machine).

## An incomplete total that the runs showed

The result was requested 65 s after the cancel, with readings of 60 s. Its error was -24.7%, -24.3% and +0.3%. The alternating runs of 44df8a5a had -3.3%, -0.8% and -1.0%, and a trial of that release with 20,000 devices -15.8%.
We feared a regression. At 20,000 devices the cause was [the event's phase in the grid](bugs/short-event-compared-without-readings.md): its last interval was not yet uploaded, and the result stated its coverage of 76%. So some of these runs verified fewer readings than others.
