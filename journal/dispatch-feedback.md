# What the controller feeds back on

## Problem

The true shed must stay within 2% of the target while thermostat shed falls by 90% over three hours, residents override,
released devices rebound and some devices confirm and do nothing. The shed itself cannot be metered: it is the
difference from a load that did not happen.

All figures are from the closed loop (`DispatchStudy`; the command is in docs/dispatch.md) on the timeline of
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

## Open: the interval at 5M devices

It covered the truth in 99.6% of rounds for the physical fleet and 86% for the statistical one, against 93.5% and 94.7%
at 200,000. The statistical estimate is 0.3% of the target high over five seeds, which matters only where the standard
error is that small. We have not found the cause. The interval includes half of the drift extrapolation as an error term,
added after a single physical run at 3M covered 85%; the five-seed figure suggests that this was noise and the term is
too large for that fleet.

## Preview

The first version learned a response curve from the devices still curtailed, by their age. It overstated hour 3 by 35-43%
on the physical fleet: residents who override leave that set, and then rebound. Learning from the event's first cohort,
opt-outs included, gives errors up to 3.2% after one ordinary event. With no earlier event the default curve is off by up
to 46%, and we see no way to know a fleet's decay without curtailing it. A small test event at commissioning would do.

One false alarm: previews were 10% low on the study's second day only. The study had enrolled each device with the rated
power of its first day's appliance, and then drew new appliances.
