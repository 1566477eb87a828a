# The plan decides the rotation

## Problem

Four-hour events at their quote [held](event-plan.md) on 72 of 100 days, and on 5 of 22 under a duration limit of 1 hour. Six quotes were 0.
Every device left in the last quarter of its limit. On a mild day a released thermostat rebounds by more than it had shed, so each wave of replacements was larger than the last.
To offset that, rotation raised the limit on commanded load to 500%, whether or not anything rebounded.

## Invariant

The plan chooses the rotation window, each round logs the window of its additions, and the plan and the rounds apply it with the same code.
A round adds nothing once the commanded load, net of the measured rebound, is at the limit.

## Options

Capacity in MW of the default model with 475,000 devices, a constant load and no spare devices, from an offline calculation in 5-minute steps:

| Policy | Limit 1 h, thermostats at 30%; 45% | Limit 2 h, 30%; 45% | Verdict |
|---|---|---|---|
| The last quarter for all | 16; 32 | 45; 80 | Replaced |
| Earliest limit first, at the lowest even rate | 25; 40 | 64; 91 | It also cuts the replacements short |
| **The best window for the first devices, and almost none for replacements** | 28; 44 | 69; 94 | Chosen |
| That, and an early handover to the devices that can last to the end | 28; 45 | 75; 97 | Too little for a second parameter |
| A linear program over all starts and lengths | 33; 52 | 101; 131 | It swaps most of the target at one instant, and its last devices all expire exactly at the end |

The allowance for rotation is now the measured rebound, within a cap that only the log sets. The cap rose from 300% to 500% of the target, since mild days need it. Meters that show nothing stop at 200%.
Releases at the limit ignore the measurement, or a restart would release most devices.

## What failed

- **Wrong guess: that the controller's lag caused the misses.** The measured shed mostly stayed within 2% of the target while the true one was 5% to 15% away. The cause is sampling error:
  its variance is proportional to u / (1 - u) for a used share u, and the target to u, so the relative error is lowest at u = 0.5, and only 13% below that at u = 0.75.
  More spare devices therefore gain little. Of six design days with a limit of 1 hour, none held.
- **Spare devices by the predicted standard error** lowered the quotes of small fleets, and did nothing for a large one's model error. They now grow with the rebound, and the preview states the sampling error.
- **Replacing a release's whole effect at once** kept the measured shed up to 12% above the target late in an event. A round now replaces only the part that is due.
- **A running plan showed a capacity of 0 for two hours** of an event that kept delivering. Half of the target failed at its own limit on commanded load, so the bisection went downward. The search now descends from the top.
- Not built: counting long-released devices as controls. It would lower the standard error by about a fifth, and rest on the rebound's modelled tail.

## Result

Of 47 days, 35 held, and 7 of 15 under a limit of 1 hour. The first three of those misses held when repeated with 2M devices. On five days, the mean quote was 90% to 94% of the highest target that holds.
Seeds up to 172 guided the design. The aim of 85 days in 100 is **missed** with 500,000 devices. The study was stopped after 47 of its 100 days, for lack of CPU time.
It is not exactly the earlier study: its regions now have 14 days of readings and a weather forecast, and its series are longer.

| Related case | Before | After |
|---|---|---|
| Shed 6 minutes after a decrease by 90%; by 98% (`field`, 200,000 devices, seed 3) | 338%; 2,313% | The same |
| A duration limit inside the restore window; dead meters without history | Open | Not addressed |
| Quote of unmeasured water heaters that run all the time | 0 | In proportion to their load |

## A margin against the limit on commanded load

Two mild evenings of that study ended at 61% and 14% of their quote, at the cap of 700%. The system is linear, so the ratio of commanded load to target does not depend on the target, and spare devices give no margin against that cap.
We removed the cap, and compared the planned peak of that ratio with the rounds' own, on 24 days below 35.5 °C with a limit of 1 hour and 500,000 devices (seeds 239 to 896):

| Planned peak, higher region | Days | The rounds' peak | Lowest interval |
|---|---|---|---|
| 3.6 to 4.2 | 15 | 5.5 to 7.0 | 87% |
| 4.6 to 6.0 | 5 | 5.5 to 9.2 | 88% |
| Over 6 | 4 | 7.9 to 19.6 | 56% |

| Option | Verdict |
|---|---|
| No cap | One day ran away to 1,960%, and another still collapsed |
| A margin under the cap of 700% | A plan could use about 400%, which makes half of these quotes 0 |
| **A cap of 1,000%, of which a plan uses 600%, and 85% of its rebound** | Chosen. On 20 days below 34.5 °C, the lowest interval was 85%. Five quotes fell by 24% to 61%, and the others by under 3% where both runs had the day |

The allowance is still at most the measured rebound, so meters that show nothing stop at 200%.

The same runs showed that the alarm `unsustainable` was useless at the quote: it came in the first 2 minutes on 17 of the 24 days. Successive plans differ by 7%, because their steps fall differently on the waves of rotation, and each demanded the whole margin again.
A target that a plan has held now keeps that verdict until half of the margins is gone.

On 100 new days, [82 held](earlier-measurements.md#quotes), and 3 of those raised the alarm. That was at 9dba4f88, before homes were randomized as a whole.

## The misses are the control group's noise

On three days with a limit of 1 hour, we computed the exact sampling error from the simulator's baselines: the control group's mean times the treated count, less the treated devices' own baseline.
In the last interval the true shed was off by +6.9%, -6.8% and -9.0%, and that error accounts for +6.9%, -6.2% and -7.9%. What remains in the last four intervals is within 3.1%, and within 1.4% in 10 of the 12.
So only a lower variance can help. At a used share of 80%, a 15-minute mean has an error of 1.5 MW from thermostats, 1.0 from water heaters and 1.1 from chargers, against quotes of 20 to 50 MW.

| Attempt, on seeds 300 to 481 | Result |
|---|---|
| Regress on rated power and the last day's readings (offline) | At most 2.5% less error. It is the phase of cycling, not a lasting difference between devices |
| Smooth the control mean with local lines or parabolas of 10 minutes to 4 hours (offline) | All seven were worse on all four days. The noise has a period of about 80 minutes, like the curvature of the load |
| Rotate no replacement whose limit falls within the restore window | 5 of 16 days held, as before, with the same standard error |
| Draw strata of low yield later, beyond half | The final standard error fell by 2% to 3% on four days. Not kept |
| Subtract each batch's difference from the remaining controls at its selection | Not built. The autocorrelations promise 11%, and each node would have to sample every batch |

A 1-hour day needs about 20% less error to hold on 6 days in 10, and none of these gives that.

## A floor on spare devices

Wrong guess: that only days with a limit of 1 hour mattered, so only those were tuned on. The next 100 days held on 82 again, and 7 of the 18 misses had another limit or none.
Most of those fell to 89% to 95% in their last half hour. An event without a rebound had only 0.15 spare devices for each later addition, and ended with almost no control group: 137 of 20,000 devices in one test.

Each row is `QuoteStudy physical 6 500000 FIRST LAST 0` in series of 8 to 10 days. Cells are the days that held in every 15 minutes.

| Spare devices | Seeds | All | No limit, 3 or 4 hours | 2 hours | 1 hour | Held in every hour | Mean quote |
|---|---|---|---|---|---|---|---|
| 0.15 and the error terms, at 1aaea3e5 | 3021 to 3120 | 82 of 100 | 50 of 55 | 22 of 24 | 10 of 21 | 97 | 103 MW |
| 0.25 and the error terms; stopped early | From 4001 | 42 of 47 | 28 of 29 | 13 of 13 | 1 of 5 | 46 | 105 MW |
| **0.15 and the error terms, but at least 0.25** (5437c8ec) | 5001 to 5100 | **87 of 100** | 55 of 56 | 17 of 17 | 15 of 27 | 94 | 98 MW |

The second failed three tests that bound the margin of events with rotation, and was dropped. The first two rows guided the third, which ran once, on 1aaea3e5 with that change alone.
The aim of 85 days is met, by less than the count's standard error of 3. The floor hardly affects days with a limit of 1 hour, so their better result is chance.
Two quotes were 0, which counts as a miss. One had a limit of 4 hours on a mild evening: an event as long as its limit replaces its devices just before its end. The lowest interval of any other day was 84%, and 5 days that held raised `unsustainable`.

The bisection, to 5% of the quote, finished on only five of those days, for lack of CPU time:

| Seed | 5001 | 5002 | 5003 | 5010 | 5011 |
|---|---|---|---|---|---|
| Limit, hours | 1 | 2 | None | 1 | 4 |
| Quote, MW | 29.5 | 63.3 | 178.5 | 50.4 | 108.2 |
| Highest target that held | None from 65% | 130% | 115% | 150% | 120% |

On the four days with such a target, the mean quote is 78% to 81% of it, so the aim of 85% is **missed** on this sample. Before the floor it was 91% to 98% on seeds 3001 and 3006, which have no limit.
The two aims conflict at this size: the bisection finds the target that one day's noise lets pass, and a quote must pass on most days. The `field` fleet was not run again.

## Changed tests

`QuoteTest` overloads its event with 1.6 times the quote instead of 1.35, because the quote now has more spare devices: at 1.35 the event ended at 77% of its target, and the test needs under 50%. Its assertions are unchanged.
It now uses 1.4, the lowest multiple of 0.05 that passes: the event ends at 34% of its target, and at 60% with 1.35.
