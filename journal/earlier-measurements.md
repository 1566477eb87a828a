# Earlier measurements

The manual once gave these figures. The code that they measure has changed since, so each describes only the commit that it names.
The manual's pages, and the last section here, have the methods.

## Dispatch in the closed loop

[`DispatchStudy`](#the-closed-loop) at 33070e6, before rounds were [derived from committed presence](constant-size-rounds.md).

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
counted (see [load models](../docs/reference/scenarios.md) for what counts). The largest step in one appliance minute of the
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

[`EventAccuracyStudy`](#results-against-the-simulators-truth), as the manual had it at 39bdb798, also before that change of the rounds.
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

[`bench-readings`](#the-reading-store-against-databases), before small uploads were committed once a second.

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

[`RaftLogBenchmark`](../docs/internals/development.md#studies-and-benchmarks), before a leader announced a commit ahead of applying it.

Three replicas in one JVM on loopback, with TLS and fsync, at be5a727 on an 8-core AMD EPYC virtual machine.
Ranges are over three rounds of 1,000 operations, on the leader and on a follower, and over five failovers.

| Operation | Result |
|---|---|
| Read barrier, p50 / p99 | 0.8-1.0 ms / 1.5-2.6 ms |
| Append of an empty entry, p50 / p99 | 2.2-4.3 ms / 3.9-7.7 ms |
| Leader closed, until the next barrier | 8-18 ms |
| Leader closed, until the first commit of the next term | 0.52-0.64 s |

## Results

[`bench result-history`](#computing-a-result), before pages were [committed during the computation](result-storage.md#toward-10-s-for-14m-devices).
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
| [The node's protocol steps](#protocol-cost) | 39f9172d |
| [Dispatch in the closed loop](#the-closed-loop); [`EventAccuracyStudy`](#results-against-the-simulators-truth) | 7f9c458a |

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
[Guarantees](../docs/reference/guarantees.md#tests) has the times after a power loss on every node of 5M devices.

## Figures that left the manual in its rewrite

These are the manual's sections at 44df8a5a. Most were measured at earlier commits. [Development](../docs/internals/development.md#studies-and-benchmarks) shows how to run a study.

### The closed loop

The study `DispatchStudy` is a closed loop in simulated time: the real state machine, planner and appliance models, in four regions,
with 10% message loss, 1 s delay, a report every 25 s and 5% of devices offline. It has no sockets, agents or clock error. These figures predate selection by home.

`hold physical 200000 15 none control_group` runs the timeline of `scenarios/long-hold.yaml` on 200,000 devices and 15 seeds, without the 3 minutes after each change:

| Fleet | Minutes within 2% of the target | Within 5% | Reported MW, p95 error | 95% interval covers |
|---|---|---|---|---|
| `physical` | 88% | 100% | 2.6% | 94.6% |
| `statistical` | 71% | 95% | 5.2% | 94.0% |

`season physical 200000` runs fifteen 3-hour events of 16 MW under a program of at most 6 events of 2 hours. No device passed either limit, and 99.3% of minutes were within 5%.
The journal has [runs](earlier-measurements.md#dispatch-in-the-closed-loop) at up to 5M devices, and with disturbances.

### Control

From the closed loop, with the fleet and timeline of `scenarios/field-hold.yaml`. Run it
with the class `FieldStudy` and arguments such as `field 5000000 11 15 history failover`: the fleet, the
device count, the first and last seed, and options. A run at 5M devices takes 4 cores, a 14 GB heap and about 6 minutes.

Figures are the true shed as a share of the target, worst over the runs, before selection used committed presence. The peak leaves out the 5 minutes after
the decrease, and minutes count from 10 minutes after each change. Meters are qualified on a day of history unless noted.

| Fleet | Devices | Runs | Peak | Lowest after the decrease | Minutes within 2% | Alarms |
|---|---|---|---|---|---|---|
| `field`, every leader replaced 25 s into each change | 5M | 5 | 100.2% | 94.2% | 100% | `shed_unknown`, while reports return |
| `slow`: delays ×3 | 1M | 3 | 102.3% | 97.1% | 90% | `off_target` |
| `bimodal`: delays of 1 or 180 s | 1M | 3 | 103.1% | 94.5% | 96% | |
| `unresponsive`: 30% never shed | 1M | 3 | 101.2% | 98.2% | 100% | `off_target` |
| `faulty`: 1% of meters | 1M | 3 | 100.7% | 95.7% | 100% | |
| `half-zero`: half of the thermostats report 0 | 1M | 3 | 100.5% | 95.0% | 100% | |
| `half-zero` without history | 200,000 | 1 | 101.4% | 95.4% | 93% | |
| `all-zero` without history: the other types fall short | 50,000 | 1 | 98.2% | 93.4% | 0% | `off_target` |
| `random`: drawn from these ranges | 200,000 | 200 | 110.8% | 91.1% | 88% | `off_target` in 175 |

The `field` runs were within 3.2% from 5 minutes after each change. The median peak of `random` is 101.7%.
Performance has the runs on real processes.

These cases have 200,000 field devices in one region, and one seed
(`mvn -pl simulator -am test -Dtest=FieldControlTest -Dsurefire.failIfNoSpecifiedTests=false -Dgridshed.deviceCount=200000`; the figures are in `simulator/target/surefire-reports`):

| Case | True shed |
|---|---|
| The first 5 minutes after a scheduled start, with and without a ramp-in | 96.6% to 100.5% |
| The first 2 minutes, with a lead learned from one event, also with delays ×3 | 97.8% to 103.7% |
| A duration limit of 30 minutes | 95.4% to 101.4% |
| Two overlapping events | 101.2% to 103.2% of their sum |
| Target lowered by 10% in the first minute, or after 20 minutes | 8% of the devices are released; no dip |

`DecreaseStudy` lowers a target of 200 W per device, and observes 25 minutes. Its arguments, such as `field 1000000 1 1 90 20`, are
the fleet, the device count, the first and last seed, the decrease in percent, its minute, and optionally `cancel`, which releases every device instead. It also prints the highest shed after the new target was reached. These runs have seed 3, and
`physical` has the worse of seeds 6 and 7. Figures are shares of the new target:

| Fleet | Devices | Minute | Decrease | Lowest true shed | Standard error of the measured shed |
|---|---|---|---|---|---|
| `field` | 1M | 10 | 40%, 50%, 60%, 80% | 97%, 96%, 99%, 97% | 0.5% to 2% |
| `field` | 1M | 10 | 85%, 90%, 95%, 98% | 96%, 96%, 97%, 78% | 2%, 4%, 7%, 18% |
| `field` | 5M | 10 | 98% | 95% | 10% |
| `field` | 1M | 2, 5, 15, 20 | 90% | 98%, 88%, 98%, 99% | 4% |
| `steady`: instant, with constant loads | 50,000 | 7 | 85%, 98% | 99%, 110% | 1%, 6% |
| `physical`: instant | 1M | 7 | 50%, 85%, 95% | 96%, 92%, 89% | 1%, 3%, 7% |

### Quotes

The study `QuoteStudy` runs a 4-hour emergency at each day's quote, in the closed loop with 500,000 devices in two regions.
A day has a high of 31 to 40 °C, a start from 14:00 to 18:00, and a duration limit. Three smaller events precede each series of 10 days. Each day has 14 days of readings, and a weather forecast with an error of 1.2 °C. A day holds if the
true shed of every interval, after the first 10 minutes, is within 5% of the target. A quote of 0 counts as a miss.

Its arguments, such as `physical 6 500000 1001 1005 3`, are the fleet, the time factor, the device count, the first and last seed, and the steps of a bisection. A run takes about a minute on one core.

| Fleet | Duration limit | Days | Hold in every 15 minutes | In every hour |
|---|---|---|---|---|
| `physical`, time factor 6, seeds 2001 to 2100 | Any | 100 | **82**; the aim is 85 | 99 |
| | None, 3 or 4 hours | 59 | 57 | 59 |
| | 2 hours | 19 | 17 | 19 |
| | 1 hour | 22 | 8 | 21 |

One quote was 0. On the other days no interval was below 92% of the target. Three of the days that held raised `unsustainable`.
The misses are [sampling error](planned-rotation.md).

One run on real processes, with a fixed rotation window of 25%, had 200,000 `physical` devices, a time factor of 12, a limit of 2 hours and no earlier event, on a shared machine. At the quote of 35.7 MW, the true shed
of the 16 intervals was 94.6% to 101.3%. The rebound peaked at 122 MW; it was measured as 126 MW, and first planned as 89 MW.

### Forecast

Two studies forecast each next day at 07:00, after at least 14 days of readings. The error is the mean absolute one, as a share of the mean actual value.
The baseline is the actual value of the same hour one day earlier. Inexact weather is off by one random offset a day, with a standard deviation of 1.2 °C.

| Data | Compared with | Exact weather | Inexact weather | Baseline | Within P10 to P90, exact; inexact |
|---|---|---|---|---|---|
| `physical` fleet | The 4-hour preview at the start | 2.9% | 7.7% | 34.0% | 96%; 88% |
| | The true shed of all devices in the first hour | 4.4% | 9.4% | 28.2% | |
| `field` fleet | The 4-hour preview at the start | 4.5% | **13.2%** | 39.7% | 96%; 85% |
| | The true shed of all devices in the first hour | 7.2% | **13.9%** | 34.1% | |
| 50 air conditioners in Texas, 39 days | Their hourly load | 6.1% | **12.8%** | 15.9% | 95%; 74% |

The aim is under 10%, and at most half of the baseline's error. The fleets have 10,000 devices, two power outages and three earlier events, and every third hour of 20 days counts:
`ForecastStudy physical 10000 2001 14 20 3 1.2`, and `field` with seed 2002. `LoadFileStudy` takes any file of hourly loads. The Texas homes are simulated: NREL's
[End-Use Load Profiles](https://dx.doi.org/10.25984/1876417) (CC BY 4.0) for June and July 2018, from CityLearn's Travis County set.

### The return of load

The study `ReturnStudy` runs an event at half of its capacity in the closed loop, in two regions and without earlier events.
Its arguments are such as `rebound physical 50000 101 103 1 0` or `cancel_all field 30000 101 102 0.25 0.25`. Figures are the true peak of one-minute means, as a share of the limit, in the worst seed.

The rebound limit is half of the target, and three feeders have 80% to 100% of their part of it. These runs have 50,000 devices, and violated no comfort limit.

| Fleet and event | Seeds | Rebound | Without control | Worst feeder | Without control | Last device returns after |
|---|---|---|---|---|---|---|
| `physical`, 1 hour | 3 | 64% | 126% | 94% | 175% | 7.9 hours |
| `field`, 1 hour | 2 | 66% | 125% | 96% | 167% | 6.7 hours |
| `physical`, 4 hours | 1 | 81% | 494% | **170%** | 665% | 7.9 hours |
| The same with a duration limit of 2 hours, for which the plan shows an excess | 1 | **378%** | 626% | **547%** | 782% | 1.9 hours |

The ramp limit is a quarter of the target per minute, for two events of 12 to 15 minutes on 30,000 devices.

| Fleet | Seeds | End | Without limit | `cancel-all` | Without limit | All cells lost | Without limit |
|---|---|---|---|---|---|---|---|
| `physical` | 3 | 73% | 260% | 93% | 265% | 90% | 122% |
| `field` | 2 | 52% | 155% | 60% | 189% | 64% | 95% |

One run of `scenarios/controlled-return.yaml` on real processes, on a shared machine, reached **124%** of the share at an end, **158%** at a cancel and 84% after the loss of a cell.
Its appliances run 30 times faster, so the decay of the shed alone was 81% of the share.
In another, without feeder limits, two regions of 10,000 devices each shed 4.5 MW at a time factor of 60. The rebound was 68% of a limit of 2.25 MW in one, and 138% without it in the other.

### Results against the simulator's truth

The study `EventAccuracyStudy TIMELINE physical DEVICES INTERVAL_S SEEDS FIRST_SEED [premises]` runs the real planner and verifier, with a target of 200 W per device and no baseline days.

| Source | Timeline | Devices | Bias | 95% margin | Intervals that cover the truth |
|---|---|---|---|---|---|
| Premises | `single`, 16 minutes | 60,000 | +1.0% ± 0.7 | 12.4% | 96 of 100 |
| Premises | `single` | 300,000 | −0.4% to +1.6% | 5.4% | 3 of 3 |
| Premises | `one_hour` | 135,000 | −0.1% ± 0.2 | 4.3% | 99 of 100 |
| Devices | `single` | 5,000 | +0.1% ± 0.3 | Not recorded | 186 of 200 |

A home's other load makes premises results less precise. The journal has [overlapping events, missing readings and faulty meters](verification-accuracy.md).

### Ten years of events

`AgeBenchmark` of `region.results` runs the state machines of the center and of one region with 100,000 devices for ten simulated years, without
network, Raft log or readings: `generate DIRECTORY 40 250000`, then `measure DIRECTORY/tenth 40` and `measure DIRECTORY/whole 40`. The stores reach 5.4 GB.
These runs had 6 cores of a heavily loaded 32-core machine.

| Median of three runs | 25,000 events, 1M opt-outs | 250,000 events, 10M opt-outs | Ratio |
|---|---|---|---|
| Live heap, MB | 33.7 | 33.7 | 1.00 |
| Restore of the three snapshots, s (range) | 2.2 (1.2 to 7.1) | 1.9 (1.6 to 7.7) | 0.85 |
| Result of the newest event; of any event, ms | 11.5; 12.5 | 10.5; 12.5 | 0.91; 1.00 |
| Create; cancel, ms | 1.46; 1.08 | 1.64; 1.26 | 1.12; 1.16 |
| 40 opt-outs, ms | 3.5 | 4.8 | 1.39 |
| Lookup of any event at both sites, ms | 0.40 | 0.57 | 1.40 |
| List of events; unfinished ones; exemptions; audit records, ms | 0.39; 0.08; 0.21; 0.26 | 0.45; 0.10; 0.22; 0.33 | 1.02 to 1.26 |
| A device's history, of about 25 and 250 events, ms | 1.4 | 15.9 | 11.3 |

`python3 fault-tests/sealed_events.py ./gridshed` checks sealed events on real processes, through empty disks, SIGKILL and a restore from the archive.

### Restores

With 500,000 devices in one region, `fault-tests/site_loss.py` lost 0.3 s of readings, and the statement stayed byte-identical. Devices confirmed a new event
105 s after the loss of the region, 19 s after that of the center, and 71 s after that of both. That was one run of an earlier commit on a shared 32-core machine, with a `file:`
archive and a few minutes of readings. A restore reads the region's whole store, so it takes longer with more history.

### Protocol cost

An idle CoAP device sends 3.2 datagrams a minute and receives 2.6, repetitions included. That is the mean in the capacity model's
`dispatch-after-loss`, with 5% loss each way and router timeouts of 30 to 180 s.

A session takes 72 bytes on a node, and its address 8 for IPv4 or 24 for IPv6. `SessionBenchmark` [times each step](datagram-path.md#protocol-steps).

### The reading store against databases

Performance has whole storms. This compares the store with DuckDB and PostgreSQL on 300,000 devices. It needs an ordinary user and 15 GB of temporary space:

```sh
./gridshed bench-readings --postgres-bin /usr/lib/postgresql/18/bin
```

The target is 3 times the better database. With one reading per upload, the store was slower than both in the [last recorded run](earlier-measurements.md#reading-store).
The work differs: Gridshed validates and deduplicates encoded chunks, and writes three replicas over TLS. The databases append one copy of plain rows to a table without an index, with their settings for bulk loads.

### Computing a result

A version is computed at a lower priority than commands and uploads, by [all voters](results-on-all-voters.md) if it has 50,000 device rows or more. Its time grows with the event's candidates, and with its length plus 3 hours. Each core holds at most 112 MB of readings.
`./gridshed bench result-history` times one on 10 days of readings from 5M devices, and needs about 90 GB of memory. The journal has the [last runs](earlier-measurements.md#results).

### Importing premises meters

`python3 fault-tests/premises_import.py ./gridshed METER_COUNT` times a day's import, with emergencies before and during it. The target, 5M meters in 5 minutes, has not been measured at that size;
[the journal](premises-meters.md) has smaller runs. One thread reads a file, so long CSV, which costs about six times as much per reading as wide CSV, will miss it.

### States of the Spin models

| Model | Covers | Bounds | States |
|---|---|---|---|
| `archive.pml` | Conditional writes, rollback detection, gates, and the fence of a restore | 2 writers, 3 entries, 1 restore | 188,585 |
| `commands.pml` | Sequence numbers, read barriers, stale rounds, cancel and exemption acknowledgements | 1 device, 4 entries, 1 serving node | 74,926 |
| | | `-DGATEWAY_COUNT=2` | 3,139,544 |
| `connector.pml` | The connector link: order without sequence numbers, the send timeout, confirmed exemptions | 1 charger, 2 processes, 4 states | 2,940,967 |
| `ledger.pml` | Payment runs under restatements, repetitions and deposed leaders | 2 nodes, 3 runs, 2 attempts | 667,460 |
| `membership.pml` | A voter's replacement in steps of one voter, with elections at any step | 4 nodes, 4 terms, 8 entries | 613,697 |
| `observations.pml` | Partitioned observations: each device counts once, unknown is not silent, no false confirmation | 1 device, 3 nodes, 2 faults, 2 attempts | 273,612 |
| `ownership.pml` | Moves, epochs, rebuilds, fences, exemptions by home | 2 regions, 7 epochs, 4 entries per log | 1,265,027 |
| `ownership_periods.pml` | Each curtailment and reading lies in an ownership period of its region | 2 regions, 3 moves, 5 intervals | 1,585,616 |
| `periods.pml` | Curtailment periods contain each curtailment; `start_by` keeps the rest | 1 device, 2 events, 4 states, 6 time steps | 21,161 |
| `release_token.pml` | Release tokens under replay, reboots, ramps and new epochs | 1 device, 4 states | 3,588 |
| `restart.pml` | A voter's restart with an old disk, quorum read barriers | 3 voters, 2 terms, 1 restart | 1,000,094 |
| | | `-DREPEATS_QUERY=1` | 3,450,672 |
| | | `-DMAX_TERM=3` | 25,389,921 |
| `restart_five_voters.pml` | The same restart while another voter is silent: term fence, late votes | 5 voters, 2 terms, 1 restart | 4,022,193 |
| | The same while one of three zones is silent | `-DVOTER_COUNT=6` | 20,042,942 |
| `resume.pml` | Resuming after a gap: late confirmations, a deposed center leader, a postponement | 1 event, 10 time units | 1,677,525 |
| `selection.pml` | Rounds derived from a version of the candidate table, their checksum, a corrupted replica | 2 devices, 2 nodes, 3 entries | 145,266 |
| `upgrade.pml` | The checkpoint of a migration, with voters of two releases, restarts and snapshots | 3 voters, 3 entries | 153,523 |
| `vendor.pml` | A confirmed release at a vendor without fencing: late requests, pauses, restarts | 1 device | 138 |
