# What the controller feeds back on

## Problem

The true shed must stay within 2% of the target while thermostat shed falls by 90% over three hours, residents override,
released devices rebound and some devices confirm and do nothing. The shed itself cannot be metered: it is the
difference from a load that did not happen.

All figures are from the closed loop (`DispatchStudy`; the command is in docs/internals/dispatch.md) on the timeline of
`long-hold.yaml`. The alternatives are not in production code. The study gets them by replacing what devices report, so
all three share one selection and one controller.

## Three kinds of feedback

200,000 devices; 5 seeds for the control group and 2 for the others. Bias and p95 are of true shed against the target.

| Feedback | Physical: within 5% | Bias | p95 | Statistical: within 5% | Bias | p95 |
|---|---|---|---|---|---|---|
| Rated kW of confirmed devices | 0% | -84% | 100% | 0% | -94% | 95% |
| Day matching (mean of 10 days, unadjusted) | 100% | -0.2% | 3.7% | 0% | +61% | 91% |
| Control group (chosen) | 100% | -0.5% | 3.1% | 96% | -0.3% | 3.6% |

Rated kW is worse here than a utility would see, because nothing derates it and selection then favours the water heaters
and chargers that are mostly idle. But no fixed derating follows a shed that decays tenfold.

Day matching ties on the physical fleet only because that model's earlier days have exactly today's weather. The
statistical fleet's day is 10% above its history. Load is several times the shed, so 10% of load is 61% of the target. A
same-day adjustment would remove a constant factor like this one; we did not build it, and earlier research on metered
homes found 10-40% errors with adjustments too.

## What the estimator needed

- **Present power, not the energy counter.** A counter difference averages over the last 25 s and blends the time before
  and after a command. A confirmation carries the power after it, so the next round already sees the effect.
- **Released devices stay in the treated arm.** Their rebound is part of the result. The price is noise that grows with
  every device ever selected.
- **Silent devices.** When a third of a region goes offline, its curtailed devices keep shedding until their leases end
  7 to 15 minutes later, and then rebound unobserved. The planner knows each device's exact expiry, and imputes from
  reporting devices of the same age. There may be no released device to impute from, so it releases one reachable device
  per five that expire. Physical, one seed each: p95 0.7% at 3M devices, and 2.4% at 1M, where 3 of 19 minutes left the
  2% band. We did not measure the loop without these releases.

## What the controller needed

- **Measured gains.** Releasing a thermostat that has just begun changes little at once; releasing one after two hours
  adds its whole compressor. Each round compares the devices that the last one released, before and after. The first
  prior for that gain was the rated power, which is safe but would have made a downward amend release a sixth of what it
  should in its first round.
- **Drift.** Reports are 12 s old on average and the next round is 10 s away, so the controller extrapolates.
- **Opt-outs are not drift.** At first they were. After a quarter of a region's devices opted out within a minute, the
  drift outlived the burst and the next minute overshot by 2.04% on a nearly noise-free fleet, which failed the test. The
  log says exactly who left, so their effect is now taken out of the drift.
- **A small deadband.** Shed mostly decays, so it rests at the lower edge of the deadband. Half a standard error gave a
  bias of -0.70% at 200,000 physical devices; a quarter gives -0.51%. (The water heater model changed between the two.)
- **A lower target overrides the minimum on time.** Otherwise an operator who corrects a slip would wait minutes.

## The estimate that was 0.3% high

At 5M devices the interval covered the truth in 86% of rounds for the statistical fleet, and the estimate was 0.3% of the
target high. Five seeds at 5M cannot separate that from noise, because errors persist for minutes. A fleet whose loads never
switch (`steady`) can, at 100,000 devices and in seconds: bias 0.19%, coverage 51%.

The cause was in both simulators. An appliance stopped shedding at the moment of a resident's override, but the agent learned of
it at its next wake-up, 13 s later on average. The estimator extrapolates decay over the age of the reports and leaves opt-outs
out of that, since a device reports them at once. With overrides reported when they happen, the steady fleet has a bias of
0.02% and a coverage of 98%. The estimator is unchanged. A real device that reports overrides late will bring the bias back.

Five seeds at 5M then still showed 0.21% and 91%, which looked like a second cause. It was the seeds: 64 seeds at 1M give
-0.01% ± 0.04 and 95.7%.

The interval includes half of the drift extrapolation as an error term, added after a single physical run at 3M covered 85%.
That was probably noise too, and the term makes the interval too wide for the physical fleet at 5M.

After an outage of a third of a region, the statistical fleet's interval covers only 81% at 5M, with no bias in the mean. The
variance of the imputed rebound is probably understated. That is open.

## A wider deadband for releases

On real processes at 200,000 devices, the statistical fleet left the 5% band in 4 of 76 minutes, all of them high and late in the
event, when three quarters of the devices had been used. A release that only follows noise costs a device and starts a rebound, so
we tried a wider deadband on that side. Closed loop, 200,000 statistical devices, 32 seeds:

| Release above, in standard errors | Within 2% | Within 5% | Bias |
|---|---|---|---|
| 0.25 (kept) | 70.2% | 96.4% | -0.2% |
| 1 | 68.6% | 97.2% | +0.7% |
| 2 | 60.7% | 95.1% | +1.4% |

It trades noise for bias, and the physical fleet did not change. The fifth seed of those real runs was lost with its machine. The
real runs in docs/internals/dispatch.md predate the change against windup below, and the two `long-hold` series also the prompt overrides.

## Windup behind a slow gateway

On a saturated machine with 1M devices, the controller had assigned 616,000 devices where 262,000 sufficed. It took a command
as lost after 15 s and selected a replacement, which joined the same queue. A device that still reports has not lost its command,
so it now counts as in flight for up to 5 minutes. In the closed loop, a stall of 100 s overshot by 45% before, and is within 10%
now. A device that is silent for a minute still counts as lost: nothing distinguishes it from one in an outage.

## Overshoot when devices return

In the storm at 5M devices, rounds added 149,000 devices and the shed ended 10% above the target. We first blamed commands that
were still queued. But half of a region had disconnected 40 s before the event, recently enough to be selected. The controller
rightly gave those commands up and replaced them, and left them assigned, so each took effect when its device returned.

The round that replaces a command now releases its device. With half of 8,000 devices away for the first 100 s of an event, the
closed loop's 10 s means after their return were between -13% and +15% of the target; they are now within 0.8%. The lost commands
are also kept out of the drift.

"Still reports" depended on the presence timeout, which a longer keepalive would raise to minutes. A late command now counts as in
flight if its device has reported since. The others do too while such devices are a twentieth of all late ones, which is what a
stalled gateway looks like. A device whose confirmation alone was lost is released before its minimum on time; we accept that.

Where devices never return, it gains nothing. In the `outage` study at 1M devices and five seeds, 90 of 95 physical minutes were
within 2% before and 89 after, and 88 and 85 statistical ones. Errors persist for minutes, so that may be noise or a small loss.

We expected slow reports to need a new estimator, and they did not. `steady` fleet, 20,000 devices, 3 seeds, p95 of the minutes'
errors, with the report intervals changed in `LoopRegion` for this comparison only:

| Reports every | No disturbance | A quarter opt out | A third go offline |
|---|---|---|---|
| 25 s | 0.5% | 0.6% | 0.6% |
| 15-90 s, presence timeout 200 s | 0.4% | 0.6% | 0.9% |
| 25-175 s, presence timeout 200 s | 0.4% | 0.8% | 1.8% |

## A lower target that released too much

In `long-hold.yaml` at 5M devices, the amend from 800 to 500 MW released 389,000 of 626,000 devices, and the shed fell to 22 MW
for one round. Four physical runs at 1M measured 17-64% of the new target in that round. The hold's figures had hidden it, since
they leave out 3 minutes after an amend.

While the shed decays, rounds only add. The gain of a release was therefore still the one measured in the event's first minute,
when releasing a thermostat changes little, and its weight never fell. That weight now decays by a fifth per round, so the gain
returns to its prior, which grows with the event's age. The first round then releases too few, and the second has a fresh
measurement. Closed loop, 300,000 physical devices in one region, true shed in the three rounds after the amend:

| Seed | Before | After |
|---|---|---|
| 1 | 119%, 95%, 95% | 132%, 96%, 94% |
| 2 | 138%, 102%, 101% | 138%, 102%, 101% |
| 3 | **2%**, 101%, 101% | 136%, 101%, 98% |

The fix has not run on real processes.

## Shed with no device assigned

A restore drill once showed 0.55 MW measured and no device assigned. We could not repeat that run. The drill exempted most of a
region, and a status combines present counts with the last round's measurement, so for up to 10 s it would have shown exactly
this. The measurement is now withheld when over half of the devices have left since its round. From the next round on, the
released devices' rebound is measured, and is negative; the closed loop confirms it within 5%.

## Preview

The first version learned a response curve from the devices still curtailed, by their age. It overstated hour 3 by 35-43%
on the physical fleet: residents who override leave that set, and then rebound. Learning from the event's first cohort,
opt-outs included, gives errors up to 3.2% after one ordinary event. With no earlier event the default curve is off by up
to 46%, and we see no way to know a fleet's decay without curtailing it. A small test event at commissioning would do.

One false alarm: previews were 10% low on the study's second day only. The study had enrolled each device with the rated
power of its first day's appliance, and then drew new appliances.

After an event that took every device, previews were 33% low in hour 3. We had blamed the noise of a 2% control group. The cause
was the rule that discarded a sample with fewer than 300 reports in an arm: the minimum holdout is 150, so whole device types fell
back to the default, even batteries, whose controls have no variance. Samples now carry a standard error, and events are combined
by a Kalman filter. Each change by itself, for 400,000 physical devices, in hours 1, 2 and 3:

| Step | Error after an event that took every device |
|---|---|
| At least 300 reports | -0.1%, +0.3%, -34% |
| Weighted by precision; a standard error of the ratio under 0.5 | +1.1%, +5.7%, -4.9% |
| Samples dated by their reports, not by the round | +0.2%, +1.5%, -8.5% |
| A standard error under 1 | +0.2%, +2.2%, -7.0% |

Hour 3 is a seventh of hour 1, so 7% of it is 1% of the initial capacity. We did not shrink measurements toward the default:
each five-minute period is noisy by itself, and shrinking each would bias their mean.

The capacity for the whole event used to be the lowest hour with every device commanded at the start: 66 MW for a fleet that then
held 192 MW, and zero under a duration limit shorter than the event. Rounds start devices as they need them, so the quote now does
the same on the response curve, which is a deconvolution. Devices that reach their duration limit stay in the measured cohort, so
the curve includes their rebound. Their release is reported at once while other reports are 13 s old, which probably explains
why the hour that contains it is underestimated.

## Real processes, up to c091634

```sh
GRIDSHED_SERVER_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 \
    ./gridshed scenario run scenarios/long-hold.yaml --device-count 200000 --seed 1 --output /tmp/hold
```

These ran on 8-core virtual machines. At 200,000 devices the last two scenarios ran three or four to a machine, with
`--set cluster.nodes_per_region=1 --set cluster.center_nodes=1`. The figures are from `events[]` in `report.json`, without the
3 minutes after the start and each amend. No run had a violation in its history or a counted comfort violation.

| Scenario | Devices | Seeds | Minutes within 2% | Within 5% | Reported MW, p95 error | Restore step | Verified total against the truth |
|---|---|---|---|---|---|---|---|
| `long-hold` | 1,000,000 | 4 | 76 of 76 | 76 | 1.9% | 20-21% | -0.5% to +0.7% |
| `long-hold-statistical` | 1,000,000 | 5 | 86 of 95 | 95 | 2.4% | 11% | -0.6% to +1.2% |
| `mass-opt-out` | 1,000,000 | 5 | 35 of 35 | 35 | 1.7% | 27% | -0.2% to +0.2% |
| `long-hold` | 200,000 | 5 | 89 of 95 | 95 | 2.6% | 19% | -0.9% to -0.3% |
| `long-hold-statistical` | 200,000 | 4 | 51 of 76 | 72 | 6.0% | 10-12% | -0.6% to +1.7% |
| `mass-opt-out` | 200,000 | 5 | 35 of 35 | 35 | 2.2% | 26-27% | -0.6% to +0.5% |
| `region-outage` | 200,000 | 5 | 67 of 85 | 84 | 3.4% | 18-19% | -3.8% to -1.3% |

The runs of 1,000,000 devices had a machine each, and no JVM option. In their long holds, 170 of 171 minutes were within 3%.
Seed 4 of both holds ran out of CPU twice and lost the target; on a third machine the statistical one completed, and the
physical one was lost with its machine. The 95% interval of the verified total covered the truth in all nine `long-hold` runs at 200,000 devices. In `region-outage` the offline devices
never upload their readings, so their shed is not credited. At most 3 devices in a run started curtailment more than 3 times.
