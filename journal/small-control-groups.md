# Control groups that are small or have no history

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
`docs/verification-methods.md`: no configuration has a bias beyond two standard errors. The standard deviation at 20,000 devices
is 3.5%, and 1.2% at 200,000, so a small demo cannot be expected to land within 1.5% of the truth.

## Rounding does not average out

Rounding each device once looked harmless. But without profiles every device of a stratum has the same baseline and an integer
reading, so all of them round in the same direction, by up to 0.5 Wh. That is up to 1% of a 9-minute event at 0.32 kW per device,
and less for longer events or with profiles. Dithering would remove it, but then two identical homes would be paid differently and
a row could not be checked by hand. We keep the plain rule and add each stratum's squared rounding error to its variance.

This treats strata as independent. In a very large simulated fleet, equal strata of different regions have nearly the same mean and
can round the same way, so the interval may be too narrow for a short event. That has not been measured above 200,000 devices.

## One interval, two events

Windows are rounded outward, so back-to-back events share an interval, and a displaced device is treated in two events at once. We
considered giving a shared interval to the earlier event, which credits an emergency's shed to the economic event that it
displaced, and splitting it by curtailed seconds, which trusts a figure that the device reports. The interval goes to the event whose
curtailment began last. This needs only the control log, and no entry after a window's end can change the outcome for it, so
versions of the two events agree although their cuts differ.
