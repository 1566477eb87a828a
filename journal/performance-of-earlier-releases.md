# Performance of earlier releases

The manual gave these figures for commits before 0.3.0, with the targets of that time. They have not been measured again. Each run's history had 0 violations unless stated,
and **bold figures miss their target.** The baseline, broker and MQTT comparisons are of release 0.1.0. [The manual](../docs/performance.md) has the present figures.

## One node per machine

```sh
gridshed cluster init --scenario FILE --hosts center=... --hosts north=...    # then start the nodes
gridshed scenario run FILE --data-dir ADMIN --shard I/N --output DIR          # on each fleet machine
gridshed scenario report DIR                                                  # on the merged outputs
```

These runs had 5M devices with instant, `statistical` appliances, 20 fleet machines and 23 server machines: a center of three, and five voters per region, with 8 cores
in the two larger regions and 4 elsewhere. They are AMD EPYC virtual machines whose speeds differ by up to a factor of 2. Each one's network has a 1,500-byte MTU, carries
about 130,000 round trips a second and takes about a core. The center's round trips to the regions are 10-40 ms.
A failing node was stopped at the scenario's instant, and about 5 s later its machine lost power and its unsynced writes. Times are the worst region's.

### Storms

| Scenario | Measure | Selected | Target | Measured |
|---|---|---|---|---|
| `storm-burst` | Dispatch while the leader loses power, p95 / p99 | 1,398,074 | 3 / 4 s | **3.04** / 3.39 s |
| | Its cancel | 1,398,074 | 3 / 4 s | 2.17 / 3.50 s |
| | 906,000 returning devices hold their state, p95 | | 6 s | 2.6 s |
| | Their 522M readings are durable | | 40 s | **45.5 s** |
| | Status, p99: device; event | | 0.1 s | **0.29 s; 0.70 s** |
| `uneven-storm` | First event, p99 | 1,242,870 | 2.5 s | **2.71 s** |
| | Amend while the leader loses power, p95 | 628,388 | 3 s | 2.15 s |
| | Slowest returning device: connected; backlog durable | | 60 s; 120 s | 40 s; 47 s |
| | The same after an outage that the device did not notice | | 60 s; 120 s | **139 s; over 153 s** |
| `power-loss` | Cancel, from the return of power on every node, p95 / p99 | 1,403,861 | 14 / 20 s | **26.4 / 31.7 s** |

In the first event of `uneven-storm`, p99 was 1.97 s on cable, 2.62 s on weak Wi-Fi and 7.8 s on poor cellular links. Every step had at least 99.9% of all
its selected devices confirmed after 60 s. After the power loss, the regions with 8-core nodes took 14.9 and 17.4 s (p95). [The journal](worst-cases.md) has the bottlenecks.

### Reach and cost

From the same run of `power-loss`, whose devices make a reading each minute.

| Measure | Target | Measured |
|---|---|---|
| Reach of 1.4M devices, p95: first event; second event | 1.4 s | **1.64 s; 1.75 s** |
| The first one's cancel | 1.2 s | **1.21 s** |
| Server CPU per command, net of idle: the two events; the cancel | 15 µs | **66 and 44 µs; 25 µs** |
| Idle server cores, 4 minutes after the start | 4 | **8.2** |
| Datagrams per device and minute, before routers are probed | 5 | **6.6** |
| Resident memory of a region node, peak | 1.2 GB | 1.0-**1.85 GB** |
| Import of 5M devices, in the three scenarios | 20 s | **28, 40 and 45 s** |
| Result for 1.4M devices with an hour of history: time; error | 10 s; 1.5% | **15.5 s**; -0.1% |

This version has not run with 20M devices. The journal has [earlier figures](separate-machines.md#20m-devices) for that size,
and for [5M devices on one machine](earlier-measurements.md#5m-devices-on-one-32-core-machine).

## Holding a target

`scenarios/field-hold.yaml`, before observations were partitioned: 400, 800 and 500 MW for 20 minutes each, on 5M appliances that respond late and mostly have no power meter.
It ran on [separate machines](#one-node-per-machine): 12 with 4 cores for the servers, and 5 with 6 cores for the fleet, with no added delay between sites.
Every region's leader was killed 20 s into each of the two amends. Figures are one-minute means of the true shed. [Control](earlier-measurements.md#control) has other fleets.
The last column is one run of 091f13dc with `--device-count 500000`, and so a tenth of each target, on 8 cores of one machine, without faults. Its means are those of the rounds' samples.

| Measure | Target | 5M devices | 500,000 devices |
|---|---|---|---|
| Peak, except while the decrease settles | 105% | 100.1% | 100.6% |
| Within 5% after the start, the increase and the decrease | 5 minutes | From minute 4, 3 and 2 | From minute 4, 3 and 3 |
| Minutes within 2%, from 10 minutes after each change | 95% | 30 of 30, all within 0.5% | 30 of 30, all within 1.6% |
| Verified total against the simulator's truth | 1.5% | -0.3% | -0.2% |
| Result published, for 445,000 and 44,000 devices with a day of history | | 25 s | 4 s |

## An emergency under operator load

`./gridshed bench overload` times a fleet-wide emergency and other urgent requests on a quiet cluster, and then beside 500 feeder events
and an open-loop load that favors large feeders. Each second it starts 2,000 opt-outs, 2,000 status reads, 100 previews and 500 idle connections on each of three
ports, while it imports a tenth of the fleet again and again. It records no history. **No run has met all the targets.**

| Median (maximum) in seconds | Target | Quiet, five trials | Loaded, **one trial** |
|---|---|---|---|
| Emergency's first command in every region | Quiet + 0.3 | 0.26 (0.29) | 0.34 |
| Its cancel's | Quiet + 0.3 | 0.09 (0.11) | 0.18 |
| Medical exemption's release | 2 | 0.11 (0.22) | 0.96 |
| Its response | | 0.55 (0.60) | 12.8 |
| Revoked token rejected by every node, on an open connection | 2 | 0.18 (0.24) | 0.85 |
| The same on a new connection | 2 | 0.22 (0.25) | 0.71 |
| MQTT login | | 0.07 (0.08) | 0.09 |

This run, at f34faaa1, had 5M devices and a machine per node, with 8 cores in the two larger regions and 4 elsewhere. The benchmark's own process ran out of
file descriptors in the second loaded trial, so it reported neither the results nor how much of the load was served.
The last complete run, at dd4655b3 with 4 cores per node, missed the latency targets and took **161 s for the 500 results**, against a target of 120 s.
[The journal](overload.md) has both.

To repeat it, give the benchmark a machine with 8 cores and the administrator's directory. It enrolls the fleet and times the devices of shard 0.
Start the other shards, with `I` from 1 to 16, once it exports credentials:

```sh
GRIDSHED_JAVA_OPTIONS="-XX:-UseParallelGC -XX:+UseZGC" ./gridshed bench overload --data-dir DIR --shard-count 17 --trials 3
./gridshed fleet run --data-dir DIR --scenario scenarios/peak-event.yaml --shard I/17 \
  --set telemetry.history_h=0 --set network.device_outages.rate_per_h=0
```

## Against the baseline

The [baseline](baseline.md#against-later-code-on-8-cores), which also has the command, cannot carry 5M devices. These runs had
400,000, one after the other on one 8-core virtual machine. Each version ran with its own simulator, and the baseline's lagged by 7 s (p99).

| Measure, one run each | Baseline | 0.1.0 |
|---|---|---|
| Reach, p95 | 15.3 s | 1.5 s |
| Cancel, p95 | 5.8 s | 1.4 s |
| Connect and upload an hour of readings | 193 s | 33 s |
| Result published | 9.3 s | 2.9 s |

## Against brokers

```sh
./gridshed bench-brokers --hivemq DIR    # Linux, about 30 minutes
```

It needs Debian's `mosquitto`, and in `DIR` the jars of `com.hivemq:hivemq-community-edition-embedded:2025.5` and its
dependencies. The servers run in turn, three times. Median (range), on one 8-core AMD EPYC virtual machine.
CPU is that of all server processes, net of idle.

| Server | Devices | µs per confirmed command | At QoS 0 | µs per reconnect | Added kB per device | Resident kB per device |
|---|---|---|---|---|---|---|
| Mosquitto 2.0.11 | 15,000 | 79 (76-101) | 64 (51-65) | 597 (584-683) | 15.0 | 15.7 |
| HiveMQ CE 2025.5 | 15,000 | 127 (95-129) | 86 (64-89) | 1,174 (991-1,415) | 14.9 (14.8-15.7) | 69 |
| Gridshed, MQTT | 15,000 | 96 (89-96) | | 790 (687-794) | 12.7 (12.5-12.9) | 220 |
| Gridshed, CoAP | 15,000 | 54 (43-55) | | 121 (98-168) | 3.4 (2.9-3.6) | 201 |
| Gridshed, CoAP | 200,000 | 19.5 (19.2-19.9) | | 62 (56-63) | 1.3 | 17.8 |

| The better broker's cost over Gridshed's (target) | Command (3) | Against QoS 0 (2) | Reconnect (3) | Added memory (3) |
|---|---|---|---|---|
| CoAP, 200,000 devices | 4.0 | 3.3 | 9.6 | 11.6 |
| CoAP, 15,000 devices | **1.5** | **1.2** | 4.9 | 4.3 |
| MQTT, 15,000 devices | **0.8** | **0.7** | **0.8** | **1.2** |

The comparison is not like for like:

- The limit of 20,000 open files caps a broker, so the row for 200,000 devices has no peer of its size.
- Gridshed's six processes select, authenticate, replicate and sync to disk. A broker relays, stores nothing and
  authenticates no one.
- Gridshed idles at 0.5-0.7 cores. Without subtracting that, its three rows cost 131, 89 and 27 µs per command, and 1,123,
  465 and 96 µs per reconnect.
- Added memory is the growth from the empty server (live heap plus malloc, all replicas; Mosquitto's resident set). By the
  whole resident set, Gridshed is larger than Mosquitto at both sizes. Kernel socket memory is not counted.

## MQTT

The figures above are for CoAP. A node holds one open file per MQTT device, so with a limit of 20,000 it serves 17,700.
5M devices would take about 280 nodes, plus spares for the devices of a failed one. A region has at most 32 nodes, so that needs ten regions or more, or a higher open-file limit.

`scenarios/mqtt-storm.yaml` is that size for one region, with three nodes. These runs had 45,000 devices, because the machine has 16,384
ephemeral ports per destination. One run each, with the servers and [three shards](../docs/internals/simulator.md) on one 8-core
AMD EPYC virtual machine. CoAP is `--set fleet.mqtt_fraction=0`.

```sh
gridshed cluster init --regions north --scenario scenarios/mqtt-storm.yaml && gridshed cluster up
gridshed scenario run scenarios/mqtt-storm.yaml --device-count 45000 --data-dir gridshed-data --shard I/3 --output DIR    # I = 0, 1, 2
```

| Measure | MQTT | CoAP |
|---|---|---|
| First event, 21,617 devices: p95, p99 | 1.3, 2.0 s | 1.3, 1.8 s |
| Its cancel | 0.7, 1.1 s | 0.8, 1.3 s |
| An event while 23,971 devices reconnect within 30 s | 0.7, 1.2 s | 0.8, 1.1 s |
| Returning devices hold their state, p95 | 1.9 s | 0.9 s |
| Their 13.8M readings durable | 34 s | 35 s |
| Worst shard's lag, p99 | 0.35 s | 0.11 s |

## 5M and 10M devices on one machine

The command is [the present one](../docs/performance.md#5m-and-10m-devices-on-one-machine).
The versions ran alternately on otherwise idle AMD EPYC virtual machines with 32 cores and 128 GB, each with its own simulator. An event selects 1.4M devices.
Each cell has three runs in order. The first is of 0.2.2 and the others of ae5506f5. The second is the start of [the run with failures](../docs/performance.md#failures-at-5m-devices), whose memory and violations cover all of it.
The host delayed the virtual CPUs by 273, 174 and 2 CPU-seconds in the runs of 0.2.1, and by 78, 180 and 2 in the others, so the third pair is the most reliable.

| 5M devices | 0.2.1 | 0.2.2, then ae5506f5 |
|---|---|---|
| First event, s | 3.1, 3.3, 2.6 | **4.6, 24, 2.9** |
| Its cancel, s | 2.0, 2.7, 2.0 | **3.7, 20, 2.9** |
| Second event, s | 2.3, 2.8, 2.1 | **3.6, 93, 3.4** |
| Its first command, s | 0.35, 0.37, 0.32 | 0.84, 1.11, 0.77 |
| Servers, µs per command of the first event | 36, 34, 32 | **61, 38, 39** |
| Simulator, the same | 23, 30, 26 | 44, 11, 29 |
| Idle cores before the first event: servers | 7.3, 6.6, 5.1 | **8.4, 9.9, 7.3** |
| Simulator, the same | 4.8, 4.7, 3.9 | 5.6, 13.1, 5.0 |
| Datagrams per device and minute then | 6.8, 6.8, 6.8 | 8.9, 7.9, 8.9 |
| Live heap, bytes per device and node | 345, 315, 346 | 320, 354, 321 |
| Largest region node, peak resident GB | 1.4, 2.1, 1.4 | 1.4, 2.8, 1.4 |
| Import, s | 32, 27, 21 | **19, 21, 18** |
| Violations | 0, 0, 0 | 0, **569**, 0 |

A command costs up to a third more than before, and the idle load up to twice as much. Before the third pair's second event, the servers took 9.8 cores instead of 4.8, and the simulator 6.1 instead of 3.1.
So three eighths of the added load are the simulator's. The fleet is under 2 minutes old in these runs, which is its [worst case](cost-of-answered-keepalives.md).

**10M devices overload this machine in both versions.** In one pair, with `duration_s=75`, the first event took 20 s at 0.2.1 and **39 s** at 0.2.2, and its cancel 34 and **36 s**.
The simulator lagged by 13 s (p99) in both, and its collector took up to 10 cores. Devices connected at 76,000 and 52,000 a second.
