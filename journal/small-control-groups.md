# Control groups that are small or have no history

This records method version 1. Version 2 replaced its [fallback](placebo-intervals.md), and its [rule for shared intervals](shared-intervals.md).

## Problem

The starting rule was that a stratum with fewer than 150 reporting controls falls back to `pjm_4_of_5`. That method needs four
earlier days. A new deployment, and every scenario, has a few hours of history at most, so the fallback would give zero for each
small stratum, and the total would be too low by their whole shed.

## Options

1. Keep the rule. Biased by construction; not measured.
2. Pool small strata by device type. Rounds treat different fractions of each stratum, so a pooled control mean is no longer a
   random sample of the treated devices. Not built.
3. Use the small control group when, and only when, the fallback has no baseline, and flag the row. Random assignment is unbiased at
   any size; a small group costs only precision, and the interval reports that. Chosen.

`AccuracyTest` holds this at 5,000 devices, where about half of the strata are below the minimum. The study's figures are in
`docs/reference/verification-methods.md`: no configuration has a bias beyond two standard errors. The standard deviation at 20,000 devices
is 3.5%, and 1.2% at 200,000, so a small demo cannot be expected to land within 1.5% of the truth.

## Rounding does not average out

Rounding each device once looked harmless. But without profiles every device of a stratum has the same baseline and an integer
reading, so all of them round in the same direction, by up to 0.5 Wh. That is up to 1% of a 9-minute event at 0.32 kW per device,
and less for longer events or with profiles. Dithering would remove it, but then two identical homes would be paid differently and
a row could not be checked by hand. We kept the plain rule at first, and [later dithered](short-event-bias.md).

At first each stratum's squared rounding error was added to its variance. That treats strata as independent, but at 5M devices equal
strata of different regions have nearly the same mean and round the same way. The error is not random at all: the verifier knows it
exactly. Totals now state it, with its sign, and the interval is centered on the unrounded sum. At 5M devices a 9-minute window has
almost none, because the thermostats' baseline happens to be 240.0 Wh; at 10 minutes it is 266.67 Wh, and the total is 0.33% high in
the mean of 40 seeds, which `rounding_error_wh` reports to the second decimal.

## One interval, two events

Windows are rounded outward, so back-to-back events share an interval, and a displaced device is treated in two events at once. We
considered giving a shared interval to the earlier event, which credits an emergency's shed to the economic event that it
displaced, and splitting it by curtailed seconds, which trusts a figure that the device reports. The interval goes to the event whose
curtailment began last. This needs only the control log, and no entry after a window's end can change the outcome for it, so
versions of the two events agree although their cuts differ.

## A total that was 13% high, and was right

In `random-faults.yaml` at 50,000 devices an event was verified at 109.7 kWh (100.8 to 118.6) against a truth of 97.0. We suspected
the overlap with a second event, moved devices and late readings. But the live estimate, from the same controls, was below the
truth, and 1.9 MW for the whole window is more than 97 kWh. The cancel had been sent at 180 s and acknowledged at 225 s. The
report ended the true window at the first attempt, and the region rightly ended it when the cancel took effect. The report now
takes the region's end, bounded by the first attempt and the response. The same seed then gave 127.8 against 128.2 kWh.

Sampling noise is 4.5% at that size and hides any bias. So we repeated the run with loads that never switch, 3.2 kW of shed per
device, and a rebound of 0.6 times the shed:

| Event | Verified, kWh | 95% interval | Truth | Error |
|---|---|---|---|---|
| E1, overlapping E2 | 1,297.1 | 1,294.7 to 1,300.0 | 1,302.1 | -0.4% |
| E2 | 139.1 | 138.3 to 139.2 | 138.2 | +0.6%, all of it rounding |
| E3, 24 s after E1 | 882.5 | 879.2 to 886.5 | 837.2 | +5.4% |

E1 is low, and rose by 1.9 kWh between its two versions. That fits readings of offline devices that had not arrived, which
count as no shed; we did not check it further. E3 took 1,038 devices that were rebounding from E1, as were their controls.
Curtailing them suppresses a rebound that we estimate at 58 kWh, against the 45 kWh of difference. The control group measures
the effect of E3, whereas the simulator's truth compares with a home that no event ever touched. We kept the former: the grid
did see that reduction.

Reading the code for this found a real bias. A control that a concurrent event had taken was left out only until that event's
window ended, and so came back for its restore (which lowers the baseline) and its rebound (which raises it). A displaced device's
restore was likewise credited to the event that had lost it. A concurrent event now keeps its devices. An event that had finished
before the survey does not, because its devices are in both arms, and often make up a whole stratum.
