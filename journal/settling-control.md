# Controlling appliances that respond late

## Problem

The controller of 36f9b54 took a confirmed command as complete. With a mean delay of 1, 5 or 30 s it shed 138%, 188% and
1,500% of the target, and lowering a target by 10% in the first minute released every device. The closed loop had not shown
this, because its appliances responded inside the command call.

## Options

The first three rows are an earlier prototype's figures at 200,000 devices, on its own model of the field fleet; they were not rerun.

| Option | Peak: field | Delays ×3 | Half respond after 1 s, half after 180 s |
|---|---|---|---|
| Count a command at its expected effect for a fixed time per type | 107% | 121% | 105% |
| Smith predictor with a learned step response and an exponential tail | 105% | 112% | 130% |
| The same, with a timeout that scales with the measured delay | 103% | 103% | 150%, and unstable after a decrease |
| **Learned step response, with an expected and an extreme forecast** (200,000 to 600,000 devices, one seed each) | 101.5% | 103.7% | 104.5% |

Each prototype made one forecast, and so had to guess whether a plateau is the end. No report tells. The chosen controller
guesses freely for the expected forecast, and bounds the cost of a wrong guess with the extreme one. Its first run met the
targets on the field fleet (peak 100.8% at 1M devices) and on two-peaked delays (104.0%). The guess itself is poor: 60 s into
an event it expects 7% of the target to come, and about 40% does. The bound does the work.

Two simplifications: pending shed is each cohort's *measured* outstanding response times a probability from the curve, so
noise and stalled delivery cancel between shed and pending; and the curve pools levels instead of increments, so no
state is kept per cohort. The state is 90 steps of 12 bytes per type and direction at most.

The price is time. With 30% non-responders, a fleet's first event stays near 72% for 5 minutes. On the instant fleets of
`long-hold.yaml` a late decrease takes 80 to 90 s to come within 5%. Steady holding is unchanged: at 200,000
devices and 32 seeds, 91% (`physical`) and 71% (`statistical`) of minutes are within 2%, against 88% and 72% before.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A timeout of 5 appliance minutes plus 30 s, then a linear write-off over half as long | Five tests of instant fleets with overstated ratings were 4-15% off | 5 minutes, then a quadratic write-off over 2 |
| Extrapolating from the last third of the curve | The step after a stalled delivery was taken for a slow rise: 87% for 30 s more | The newest ninth must still rise |
| Additions offset all pending releases | Under a 30-minute duration limit, 90% to 112%: first too little was expected, then a rebound ten minutes away was offset | Presume 40% of an unobserved release, and count only what arrives within a horizon |
| That horizon at 1.2, 1.5 and 2.2 mean delays (the first presuming 60%) | 95-101%, 97-101%, 98-105% on one seed. With 1.7, four other runs fell to 92-95% | Apply the horizon to additions too |
| The whole extrapolated tail counted as within the horizon | Peaks of 106-109% | Spread it over time: 94% to 101% in six runs |
| Trusting the presumed release | After an early decrease by 90%, rounds added devices while the shed was 4 times the target | Add nothing above 120% |
| Taking over a prediction logged without curves | The difference became drift, and the shed fell to 64% | Ignore such a prediction |

The worst fault appeared only on real processes (40,000 devices, scheduled start). Devices begin by their own clocks and
report later. The round at the begin imputed their full shed, and showed 8.01 MW against a true 0. With nothing pending,
the next round's error entered the drift at full weight. The drift then stayed frozen while commands settled, and was
extrapolated over a delay that grew to 80 s: the shed reached 112%. Such commands are now in flight, and the drift shrinks
as the learned delay grows. With 200,000 devices on real processes the true shed was then 95.7% at the start.

## The limit

The prototype's limit of 150% leaves little room: rotation under a one-hour duration limit needs a commanded load of 148%
on a healthy field fleet. Hence 200%. A limit that followed a decrease at once would force releases just when the
rebound needs offsetting. Credit for *measured* rebound would let releases fund additions without end, so the allowance comes
from the event's revisions alone. The limit does not lower the capacity that the center sees: it is proportional to the share, so
moving share away would lower it again.

## Large decreases

A decrease by 90% dipped to 77% of the new target. We blamed the uncertainty of the releases. Traces showed three causes:

1. Releases took more effect than the extreme forecast allowed, by an amount that is small against the old target and large against the new.
2. The weight of a drift sample and the threshold for additions were relative to the new target. The drift stayed frozen
   while the rebound grew, and the shed remained 10% to 30% short for over 10 minutes.
3. The limit's allowance ended at once after an hour. The forced releases rebounded: on `physical` the shed fell to 12% of the
   target after a decrease by 80%, and to -314% after one by 90%. No test had run that long after such a decrease.

All three now use the old target's excess over 2.5 times the new one, which is 0 for decreases up to 60%. The outputs of
`FieldStudy field 200000 11 11 history trace`, and of decreases by 10% and 50% on three fleets, are unchanged. The excess depends
on revisions alone, so no measurement lifts the limit. The price is a limit that stays high for four hours, and slower settling.

| `field`, 1M devices, seed 1 | 90% at minute 20 | 95% at 20 | 98% at 20 | 90% at 5 | 95% at 10 |
|---|---|---|---|---|---|
| Lowest shed before | 81% | 60% | -7% | 75% | 17% |
| After | 102% | 106% | 115% | 89.7% | 61% |

| Attempt | Lowest shed |
|---|---|
| None (200,000 devices; 90% with seed 2, 95% with seed 1) | 82%, 71% |
| Only the drift's weight | 85%, 74% |
| Only a reserve of half the outstanding releases | 86%, 82% |
| Both | 96%, 107% |
| A further reserve of 1.5 delays of drift (50,000 devices, 95%) | 77% instead of 61%, but the shed then stayed at 120-160%. Rejected |
| The excess weighted by 0.4, 1 and 2.5 (100,000 devices, 95% at minute 10) | 37%, 57%, 64%. We chose 1: with 2.5, additions are allowed at about 5 times the target after a decrease by 90%, which had failed before |

### Early decreases

At minute 10, decreases by 80%, 85%, 90% and 95% still dipped to 89%, 86%, 80% and 61%. We expected to need a model of thermostat restarts.
A trace showed something simpler. Releases are tracked for 15 minutes, and their forecast fades out before that, while the shed still falls by 30% of
the target a minute. The fading counts as a positive surprise, so the drift was near 0 when it was needed, and took 5 minutes to learn.

`ShedTrend` extrapolates the measured fall, net of additions, with no model of releases. After a large decrease, the lower of the two forecasts decides.

| Change, each on top of the last | Result |
|---|---|
| The trend over one response delay | 80% and 95% at 1M: lowest 99% and 97%. Over 1.5 delays, the latter stayed above 115%; rejected |
| A reserve of 2.5 standard errors, less the permitted undershoot | `physical`, 200,000 devices, 95%: 67% became 98-102%. Three new seeds gave 87-103% |
| 3.5 standard errors | A fleet of 20,000 shed up to 160% of its new target, and failed a test's upper limit. **The reserve is now capped at 10%**, where the alarm begins |
| The trend over at least the reports' age plus a round | `physical`, 400,000 devices, 90%, two seeds: 88-90% became 96-97% |
| The release reserve at 0.25 instead of 0.4 | The same lowest shed within 1 point, and faster settling |
| "Large" from 50% instead of 60% | A decrease by 60% at 1M: 92% became 99%, on another seed |
| The limit's allowance keeps a quarter of its weight | Its expiry had forced releases in the fourth hour: -833% after a decrease by 95% at 100,000 devices. At 1M, six appliance hours now stay above 91% |

What remains is sampling error, which stays the same in watts however low the target goes. With the cap, a standard error of 7% gave a dip to 89% in one of
four runs, and one of 18% gave 78%. Without the cap, such a fleet sheds up to twice its target for an hour. We kept the cap.

## Dead meters

With half of the thermostats reporting 0, the shed is about 180% and is reported as 100%. Qualification on history removes
this. Without history, we first judged it undetectable, since one round's reports equal those of a mild day. Over time they
differ: on a mild day the idle thermostats start. The modelled cycles last one to two hours, so the alarm waits 30 minutes.
Its thresholds come from that arithmetic, and were not tested on a mild day.

## The lead of a scheduled start

A fixed lead would curtail instant fleets early for nothing, and no lead misses "by 17:00" in a fleet's first event. The
only enrolled hint is the metering kind, so runtime-only devices lead by 3.5 minutes until an event has measured them. An event
that takes devices from another sees them respond at once, which shortens the next lead; this is not corrected.

The center does not know the lead, so it accepts a later start after devices have begun. A refusal there would not suffice, since
an amend can also reach a region late. The region already handles both: it reissues the commands with the later begin, waives nothing
after the original begin, and starts the ramp-in at it (`PostponedStartTest`). That test first verified 15% too little ramp-in shed.
This was sampling error: six seeds at 3,000 devices were off by -15% to +14%, and three at 20,000 by -3.6% to +2.5%. The
ramp-in spans the whole postponement, and the devices' duration limits keep counting through it.

## Real processes

Two runs of `field-hold.yaml` with 1M devices at 43151a0, each with its 15 nodes on three 6-core machines and the fleet on a fourth. In the second, every region's leader was killed 20 s into the increase
and again into the decrease, and restarted 30 s later. Figures are one-minute means of the true shed.

| Run | Peak | Sixth minute after the start, increase, decrease | Lowest after the decrease | Minutes within 2% | Verified total |
|---|---|---|---|---|---|
| No faults | 100.8% | 100.7%, 98.6%, 99.3% | 95.8% | 30 of 30 | +0.5% |
| Leaders killed | 100.6% | 100.4%, 100.0%, 99.5% | 97.1% | 30 of 30 | +0.1% |
| The same with 5M devices on 17 machines, at c99d734 | 100.1% | 99.7%, 99.6%, 99.5% | 97.4% | 30 of 30 | -0.3% |
