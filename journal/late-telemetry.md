# Devices that report late or never, and fixed groups

## Problem

A vendor's cloud publishes 5-minute means every 5 to 15 minutes, 1 to 5 minutes late. Rounds run every 10 s, and write off a response that
has not been reported after 5 to 7 minutes. With 85% of the thermostats and 35% of the water heaters reporting like that, the closed loop
shed **191%** of its target in minute 10, and 58% in minute 34.

## Invariants

1. A report is compared only with the prediction for the time at which it was measured.
2. A prediction that rests mostly on the type's model is not used to fit that model.
3. A randomization unit is eligible, held out and added whole or not at all. The state machine checks this when a round commits.

## Design

Late and unmetered devices get their own strata. Before anything reads a round's samples, `OpenLoopStrata` replaces the treated reports of
those strata with predictions. The estimate, the settling curves, the plan and the rebound therefore have no case for them.

| Source of the prediction | Weight |
|---|---|
| The type's learned response at the cohort's mean age | A prior with a standard error of 25% |
| The prompt devices of the same type and cohort | Their precision |
| The ratio that the last event measured | A prior with a standard error of 15% |
| The late reports, against the predictions that rounds logged for their times | Their precision, less an allowance for inexact times |

The two priors' errors are assumptions. The systematic error goes into the margin and not into the standard error, which sets the controller's deadband.

**Corrections go to all strata, not only to prompt ones.** A command reaches a cloud's device in seconds; only its report is late. Equal cohorts in
both kinds of strata are what makes the prompt devices a sample of the others, and 15% of the thermostats could not replace the decay of the other 85%. We did not measure the alternative.

## Results

`MixedFleetStudy`: 300,000 field devices in two regions, 60 MW for an hour, seed 1 unless noted. Figures are the true shed as a share of the target.

| Variant | Minute 5 | Minutes within 5%, from the tenth | Worst of those |
|---|---|---|---|
| `direct`: no cloud | 98% | 100% | 1.2% |
| `as-prompt`: late reports taken for present ones | 98% | 27% | 91% |
| `mixed`, seeds 1 to 4 | 97% to 99% | 100% | 1.3% to 2.4% |
| `unmetered`: the clouds' devices report nothing | 97% | 100% | 1.0% |
| `weak-vendor`: a quarter of them ignore commands | 78% | 78% | 20% |
| `all-late`: no prompt thermostat or water heater, seeds 1 to 3 | 99% | 71% to 76% | 6.9% to 7.6% |

`mixed` and `unmetered` flatter the design: the simulated clouds' appliances are drawn from the same distribution as the prompt ones. `weak-vendor`
shows what a difference costs: the first event is 20% short for 20 minutes. Without meters it would stay short. In `all-late`, the default response was derived from the same load model.

## What failed

The second day of `all-late` peaked at 121%. We blamed the single ratio that an event carries to the next, and stored one per 5 minutes since the begin
instead (commit 3a5939c0). The peak stayed at 120%. The cause was the study: it gave each device another appliance on each day, under the old rating.
With that corrected, the minutes within 5% and the worst error were:

| Carried to the next event | Day 1 | Day 2 | Day 3 |
|---|---|---|---|
| One ratio, which we kept | 73%, 6.9% | 73%, 7.0% | 76%, 6.7% |
| A ratio per 5 minutes | 73%, 6.9% | 73%, 8.8% | 49%, 11.1% |

The first periods' ratio grew from 1.09 to 1.20 in two events, probably because the settling curve is learned from the same predictions. So a wrong **gain** is learned: the second day of
`weak-vendor` has 91% in minute 5, and every later minute from the tenth within 1.5%. A wrong **decay** is not learned without prompt devices. The faulty study also shows
that without them, ratings below the true power make the prediction too low until late reports arrive.

## Groups

`RandomizationUnits` gives each unit a representative, whose stratum and rank the members share. Randomizing by home needs only another key there.

| Question | Choice |
|---|---|
| A member is offline | The group is a candidate if most members report. With 5% offline, requiring all would exclude two thirds of the groups of 20 |
| A member is exempted | The connector releases the group as soon as one member has a release, and the next round releases the others in the log. No release path of the state machine changed |
| The entry's size | Boundaries rank single devices, so a round lists the members of its groups |
| The result's interval | Unchanged, and so too narrow for correlated members. It needs sums by unit in the verifier |
