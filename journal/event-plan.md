# One plan over the whole event

## Problem

The preview convolved one response curve, the shares followed each region's capacity at that instant, and the status had no outlook.

- An emergency at 90% of its quote held 56%, because displaced devices inherit their duration limit.
- A 4-hour event of 8 MW, quoted at 8.1, ended at -1.2 MW. At 3 h 21 min it showed no alarm.
- Tomorrow's preview fell from 9.97 to 0.69 MW, 20 s into another event: the curve took late meters for a lack of response.
- A first round measures before its own commands. Its 0 stayed on display until the second round, in one overloaded run beside a true 899 MW. After the end nothing was measured, and the metric was 0.

## Invariant

Every statement about an event's future comes from one simulation of its cohorts: the preview's capacity, the regional shares,
`sustainable_until`, its alarm and the chart. The simulation follows the rounds' own selection order, rotation and limit on commanded load.
A measured shed is shown only until the expiry that was logged with it. A measurement after the end changes nothing that a command or a result depends on.

## Options

| Option | Outcome |
|---|---|
| Keep one curve per type, by time since the start | It mixes decay, rotation, rebound and the day's load, so it holds only for the same limit and weather. Deleted |
| Tables of shed by age, and of rebound by age and length | Not built. They say nothing about a limit that no event has used |
| Storage with six parameters per type, fitted by replaying each event's additions and releases | Chosen. After one event, the replay of 14 to 17 MW of thermostats was within 0.6 MW at each of 8 points over 4 hours. It also fits the `statistical` fleet, whose form differs |

The defaults were rounded from fits to the `physical` fleet, so the study flatters an unmeasured plan. `LoadForecast` is the place for a
forecast from the weather, and the plan's intervals after the end are the rebound that a controlled return needs.

The margin is a share of the later additions, not of the target. A 10-minute event then has none, and a running event gains slack as its horizon shrinks.
A plan took about 5 ms. Computing one for each standing quote was 9% of the deterministic simulation's CPU, so that quote has none.

## What failed

- **The limit on commanded load made some quotes 0.** Offsetting the rebound of rotated devices took over 200% of any target, for example with a limit of 2 hours at 35 °C.
  Rotation now earns an allowance. It depends on the log and the program, not on a round's releases, and is capped, but dead meters can now hide up to 500% instead of 200%.
  With a limit of 1 hour on a mild evening even that binds. Raising the cap further was rejected.
- **A quote of 43.8 MW, where 74 held.** The earlier events had begun seconds after the fleet connected, without history, so idle thermostats were not yet candidates.
  Their load seemed to fall from 81% to 34% in an hour, and the daily profile learned that. A trace now ignores points after late strata have added a fifth, and the study qualifies its meters.
- **Wide priors.** With those traces the fit explained the synchronized cycling after the end by a payback of 190%. The rebound's error now includes 20% of itself, and the payback's prior is narrow.
  Four histories then gave quotes within 15% of each other on each of 16 days.
- **Shares from an unmeasured plan.** The default water heater made a region without spare devices look weak. Its share fell from 60 devices to 25, and a later raise fell short.
  An unmeasured plan now sets only the first shares.
- **The field fleet at a time factor of 6** overshot by 25% at the start; a settling step is then a whole appliance minute. At a factor of 2 it does not. The study uses 2.

## Result

Of 100 `physical` days, 72 held: 51 of 54 with no limit or one of 3 or 4 hours, 16 of 24 with 2 hours, and 5 of 22 with 1 hour. The `field` fleet held on 0 of 4 days with 1 hour, and on 9 of the 10 others.
[A later entry](planned-rotation.md) revises the rotation and the diagnosis. Seeds up to 156 guided the design; the study's begin at 998. It ran before silent devices were left out of the
measured shed, and before the rule on unmeasured shares. The aim of 85 days in 100 is missed. Wrong guess: that the model's error would be the limit.
Most misses come from control: with a limit of 1 hour, the gross shed reaches several times the target, and both the sampling error and the controller's lag at a rotation grow with it.
On two such days no target from 65% of the quote upward held either. Not tried: smoothing the control group's mean with the forecast, and spreading the first rotation over more than a quarter of the limit.

## Related findings

| Case | Before | After |
|---|---|---|
| Tomorrow's quote 20 s, 40 s, 2 minutes and 5.5 minutes into another event | 7%, 22%, 51% and 88% of the quote without that event | 97% to 98% |
| A second event while the first one's cancel is undelivered. The survey took curtailed devices for the fleet's load | 16% more devices | Within 5% |
| Two raises 8 s apart, against one, in 6 closed-loop runs. Seen once on a cluster as 50% more devices | At most 1% more; not reproduced | The same |
| Renewed peak after a decrease by 95%, 1,000 devices | 129% | 129% |
| Dip after a decrease by 98%, with a standard error of 117% of the target | 25% | 25% |
| Shed 6 minutes after a decrease by 90% | 344% | 344% |
| A duration limit inside the restore window; dead meters without history | Open | Open |

The plan does not steer releases, so the decreases did not change. Spreading the returns at a limit needs releases after the end, or a shorter window in the command and in its curtailment period.

## Changed tests

- `RegionViewsTest` checked that a measurement is withheld once most devices have left. That rule moved to `Measurements`, and its test to `EventPlanTest`.
- `ClosedLoopTest` now holds 100% of a quote under a duration limit, instead of 95%.
- `FieldControlTest` and `RoundSchedulerTest` expect `unsustainable` beside a present shortfall.
