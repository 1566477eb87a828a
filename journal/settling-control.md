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

## Dead meters

With half of the thermostats reporting 0, the shed is about 180% and is reported as 100%. Qualification on history removes
this. Without history, we first judged it undetectable, since one round's reports equal those of a mild day. Over time they
differ: on a mild day the idle thermostats start. The modelled cycles last one to two hours, so the alarm waits 30 minutes.
Its thresholds come from that arithmetic, and were not tested on a mild day.

## The lead of a scheduled start

A fixed lead would curtail instant fleets early for nothing, and no lead misses "by 17:00" in a fleet's first event. The
only enrolled hint is the metering kind, so runtime-only devices lead by 3.5 minutes until an event has measured them. An event
that takes devices from another sees them respond at once, which shortens the next lead; this is not corrected.
