# Earlier measurements

The manual once gave these figures. The code that they measure has changed since, so each describes only the commit that it names.
The linked pages have the methods.

## Dispatch in the closed loop

[`DispatchStudy`](../docs/dispatch.md#measured-results) at 33070e6, before rounds were [derived from committed presence](constant-size-rounds.md).

### Holding the target

| Fleet | Devices | Seeds | Disturbance | Minutes within 2% | Within 5% | Reported MW, p95 error | 95% interval covers |
|---|---|---|---|---|---|---|---|
| physical | 5M | 5 | | 100% | 100% | 0.6% | 98.4% |
| physical | 5M | 5 | a quarter opt out | 100% | 100% | 0.6% | 95.1% |
| physical | 5M | 5 | a third go offline | 100% | 100% | 1.0% | 90.5% |
| physical | 1M | 14 | | 99% | 100% | 1.4% | 96.9% |
| physical | 200,000 | 32 | | 91% | 100% | 2.8% | 95.6% |
| statistical | 5M | 5 | | 100% | 100% | 0.8% | 89.8% |
| statistical | 5M | 5 | a quarter opt out | 100% | 100% | 1.0% | 85.3% |
| statistical | 5M | 5 | a third go offline | 100% | 100% | 1.3% | 81.1% |
| statistical | 1M | 14 | | 99% | 100% | 1.6% | 95.8% |
| statistical | 200,000 | 32 | | 71% | 96% | 4.6% | 92.9% |

Errors persist for minutes, so the coverage of five seeds is a rough figure. In the runs at 5M no comfort violation was
counted (see [load models](../docs/load-models.md#comfort) for what counts). The largest step in one appliance minute of the
restore was 18% of the target for `physical` and 11% for `statistical`.

### A season

Fifteen 3-hour events of 16 MW over 200,000 `physical` devices, under a program of at most 6 events of 2 hours. No
device passed either limit, and 98.3% of minutes were within 5% of the target. Online devices by number of events:

| Type | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| `thermostat` | 69 | 996 | 6,864 | 37,268 | 67,249 | 120 | 0 |
| `water_heater` | 2,056 | 37,623 | 16,169 | 753 | 24 | 0 | 0 |
| `battery` | 0 | 1 | 6 | 22 | 86 | 169 | 1,596 |
| `ev_charger` | 123 | 1,445 | 8,453 | 7,033 | 1,428 | 470 | 88 |

### Preview

Error of the preview against what 1M devices then delivered when all were commanded, in hours 1, 2 and 3 (one seed, at be5a727):

| Learned from | `physical` | `statistical` |
|---|---|---|
| Three events, the last an ordinary one | -0.6%, -1.7%, -3.9% | -1.1%, -1.6%, -1.2% |
| One event that took every device, and so had few controls | -0.1%, -1.5%, -8.6% | -0.8%, -2.5%, -0.6% |
| No earlier event | -15%, +4.4%, +32% | -15%, -27%, -46% |
| Events without a limit; now a limit of 2 hours | -0.3%, +12%, none | +0.1%, -6.2%, none |
| Events under that limit | -0.8%, -8.5%, none | -0.1%, -4.7%, none |

Under the limit, hour 3 is all rebound, and the preview shows 0. The table's first row is day 4 of the study, and the others are
days 2, 1, 7 and 10.

Shed in the last 10 minutes of a 3-hour event, against a target set from `capacity_mw`:

| Target | `physical` | With a limit of 2 hours | `statistical` | With a limit of 2 hours |
|---|---|---|---|---|
| 95% of the capacity | +1.1% | -2.1% | -1.6% | -5.8% |
| 105% | -6.3% | -19% | -12% | -12% |

## Verified totals

[`EventAccuracyStudy`](../docs/verification-methods.md#against-the-simulators-truth), as the manual had it at 39bdb798, also before that change of the rounds.
Events last 9 to 16 minutes, and `field_hold` an hour. A cell with two figures is for the first and the second event.

| Timeline | Fleet | Devices | Seeds | Bias, % | Standard deviation, % | Intervals that cover the truth |
|---|---|---|---|---|---|---|
| `single` | `physical` | 100 | 400 | −3.5 | 43.7 | 376 |
| `single` | `physical` | 400 | 400 | −1.1 | 16.8 | 381 |
| `single` | `physical` | 1600 | 400 | +0.2 | 7.9 | 379 |
| `single` | `physical` | 5000 | 200 | −0.6 | 3.8 | 189 |
| `after_amend` | `physical` | 5000 | 200 | +2.3, −2.8 | 5.3, 3.6 | 199, 200 |
| `after_rest` | `physical` | 5000 | 200 | −0.4, +1.1 | 3.0, 3.7 | 188, 192 |
| `after_rest` | `physical` | 40000 | 150 | +0.0, −0.1 | 1.1, 1.5 | 139, 147 |
| `back_to_back` | `physical` | 5000 | 200 | −0.2, −2.0 | 2.8, 3.4 | 198, 191 |
| `displacing` | `physical` | 5000 | 200 | −1.0, +0.4 | 4.3, 2.8 | 193, 196 |
| `feeder_emergency` | `physical` | 5000 | 200 | −0.6, −0.2 | 4.2, 14.6 | 190, 188 |
| `late_amend` | `physical` | 5000 | 200 | −0.7 | 4.0 | 189 |
| `late_devices` | `physical` | 5000 | 200 | +0.3 | 5.3 | 194 |
| `overlapping` | `physical` | 5000 | 200 | −0.5, +0.2 | 4.4, 2.7 | 196, 191 |
| `ramped` | `physical` | 5000 | 200 | −0.5, +0.2 | 3.2, 3.5 | 193, 193 |
| `field_hold` | `field` | 20000 | 100 | −0.6 | 11.0 | 95 |
| `field_hold` | `field` | 200000 | 10 | +0.8 | 5.3 | 9 |

The bias of `after_amend` and `back_to_back` comes from one [shared interval](shared-intervals.md) per device. It reached 6% with
other fleets, and shrinks with the event's length.

## Reading store

[`bench-readings`](../docs/readings.md#performance), before small uploads were committed once a second.

Millions of durable readings per second, in three rounds at 482de5a on one 8-core AMD EPYC virtual machine, which took 9 minutes.
The target is 3 times the better database, and a miss is bold.

| Uploads | Until | Gridshed | DuckDB 2.0.0 | PostgreSQL 18.6 | Against the better |
|---|---|---|---|---|---|
| Backlog: 576 readings each, 173M in all | the last commit | 68-86 | 10.2-10.4 | 4.6-5.4 | 6.7-8.4 times |
| | a checkpoint after it | 56-68 | 10.1-10.4 | 3.2-3.6 | 5.5-6.6 times |
| Current: 1 reading each, 22M in all | the last commit | 1.7-1.8 | 9.2-10.1 | 6.6-7.4 | **0.2 times** |

Single readings are slower than in either database, because the store sorts them by device on one thread. 5M devices with 60 s
intervals send 0.08M a second.

## Replicated log

[`RaftLogBenchmark`](../docs/replication.md#performance), before a leader announced a commit ahead of applying it.

Three replicas in one JVM on loopback, with TLS and fsync, at be5a727 on an 8-core AMD EPYC virtual machine.
Ranges are over three rounds of 1,000 operations, on the leader and on a follower, and over five failovers.

| Operation | Result |
|---|---|
| Read barrier, p50 / p99 | 0.8-1.0 ms / 1.5-2.6 ms |
| Append of an empty entry, p50 / p99 | 2.2-4.3 ms / 3.9-7.7 ms |
| Leader closed, until the next barrier | 8-18 ms |
| Leader closed, until the first commit of the next term | 0.52-0.64 s |

## Results

[`bench result-history`](../docs/results.md#speed), before pages were [committed during the computation](result-storage.md#toward-10-s-for-14m-devices).
Each row had an 8-core AMD EPYC virtual machine, shared with its simulator.

| Regions | Devices | Treated | Published after (target 20 s) | Against the simulator's truth |
|---|---|---|---|---|
| North | 1.8M | 502,000 | **20.8 s** | -0.33% |
| South | 1.5M | 417,000 | 18.9 s | +0.26% |
| East and west together | 1.7M | 474,000 | **21.0 s** | -0.96% |

One run each, at ddfca55 or 482de5a, with method version 1. The time grows with the event's candidates and with its length plus 3 hours.

`FeederResultsBenchmark` listed 500 results after [86 and 115 s](small-results.md), with `-XX:ActiveProcessorCount=8` on a busy, shared virtual machine.

## Fault audits

These runs predate [release tokens](release-token.md) and the [overload policy](overload-policy.md).

On separate machines, [580 faults at 100,000 devices](fault-audit.md) caused no violation, nor did [288 with five voters and corrupt disks](five-voter-audit.md).
At 5M devices on one 32-vCPU machine,
`racing-faults` and `stale-nodes` pass `history check` (one run each), and an [independent checker](final-audit.md) found no wrong command, lost reading or
changed result. After a power loss on every node, a cancel reached 99% of the online devices within 58 s of the return of power, and the last after 101 s.
The runs at 5M on separate machines until then had older retry and restart code: they had no wrong answer either, but two of three missed the checker's 60 s limit for P4.

## Commits of the manual's figures

| Figures | Measured at |
|---|---|
| [The node's protocol steps](../docs/device-protocol.md#cost) | 39f9172d |
| [Dispatch in the closed loop](../docs/dispatch.md#measured-results); [`EventAccuracyStudy`](../docs/verification-methods.md#against-the-simulators-truth) | 7f9c458a |

## 5M devices on one 32-core machine

At be5a727, one run each unless stated.

A 32-vCPU AMD EPYC virtual machine with 125 GB runs servers and simulator. A burst saturates it, and the simulator takes more of it
than the gateways do. [The journal](burst-on-one-machine.md) has the roofline. Such machines differ in speed, and each varies over time.

`./gridshed bench peak-after-idle`, with 1.4M devices selected, takes 48 minutes. The project's tests ran on the machine during 17 of its idle minutes.

| Step | p95 (target 3 s) | p99 (target 4 s) | Server CPU per command (target 26 µs) | Server cores before it |
|---|---|---|---|---|
| First event after a start | **3.26 s** | 3.83 s | **33 µs** | 7.3 |
| Its cancel | **3.86 s** | **4.65 s** | **28 µs** | 10.6 |
| Event after 30 idle minutes | **3.76 s** | **4.31 s** | 26 µs | 11.0 |
| Its cancel, 9 minutes later | **3.30 s** | 3.98 s | **28 µs** | 10.3 |

| The same run | Target | Measured |
|---|---|---|
| The second event's result: time to publish; error | 20 s; 1.5% | 18.7 s; -0.06% |
| Live heap per device and node | 300 bytes | 299 |
| Import | 30 s | **30.7 s** |
| Status, p99: device; event | 50 ms | **89 ms; 57 ms** |
| Simulator: cores; lag over the whole run, p99 | | 7.6; 13 ms |

### Storms

Both have their dispatch and their cancel within one storm of 906,000 devices and 521M readings, and the region's leader loses power.
Three runs each, with `--set telemetry.history_h=0`.

| Measure | Target | Return over 30 s, throttled disk | `storm-burst`: half return in 2 s |
|---|---|---|---|
| Dispatch, worst region: p95 | 4 s | **7.7, 6.6, 6.1 s** | **17.5, 8.0, 7.7 s** |
| The same, p99 | 6 s | **8.4, 7.3, 6.5 s** | **34.7, 22.3, 22.3 s** |
| Cancel, worst region: p95 | 4 s | **5.7, 6.5, 5.2 s** | **8.2, 5.4, 5.3 s** |
| The same, p99 | 6 s | **6.2, 7.0**, 5.6 s | **20.4, 7.5, 7.6 s** |
| Returning devices hold their state, p95 | 3 s | **6.4, 6.1, 4.8 s** | **35.8, 8.3, 6.7 s** |
| Every backlog is durable | 45 s | **56, 68, 53 s** | **Not within 70 s, twice; 60.6 s** |
| Status, slowest of 13-14 requests: device; event | 50 ms | **107-135 ms; 340-386 ms** | **113-154 ms; 265-633 ms** |
| Live heap per device and node | 300 bytes | 256-270 | 255-257 |
| Simulator: cores; lag, p99 | | 7.6-8.3; 0.4-0.5 s | 8.0-9.3; 0.6-1.1 s |

The first is `storm-flood.yaml` without its `inject_reading_faults` step, in a `blkio` control group that limits the synchronous writes of all
processes together to 60 MiB/s and 3,000 a second. Event status is polled with `max_age_ms=2000`; device status, and a poll after a change, cross a
round trip of up to 40 ms. [The journal](retry-collapse.md) has what limits the burst. The whole `reconnect-storm` and `storm-flood` last ran on
[an earlier commit](burst-on-one-machine.md#all-figures-at-eec9cec-and-e422ba8), which missed their targets.

### A cancel that races a round

`./gridshed bench cancel-race` had no violation. Its three amends of 1.1M devices took **4.0-6.3 s** (p95), and its cancel of 1.4M **5.0 s**.

### After a power loss

`./gridshed scenario run scenarios/cell-restart.yaml --output DIR` restarts one cell with 1M devices, on an 8-core machine that also runs the simulator.
At 8d372be it applied a waiting cancel 10.3 s after power returned (target 15 s), and 95% of its curtailed devices had it after 40 s (target 45 s).
[Guarantees](../docs/guarantees.md#tests) has the times after a power loss on every node of 5M devices.
