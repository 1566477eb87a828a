# Accuracy of verified totals

These runs randomized single devices. [Homes as units](home-arms.md) has the later ones. A figure after ± is a standard error.

## Placebo events

`verification.PlaceboStudy FILE ZONE DATES HOLIDAYS CONTROL_COUNTS RANDOMIZATIONS 150 2` verifies 3-hour events on the 8 hottest days of a
readings file, as it is, with solar panels, and as self-consuming batteries. Homes are repeated to fill large groups. Each row spans
those three variants of the three public data sets, on which the skewness factor was calibrated.

| Controls | Randomizations | Bias, % of the energy | Its standard error | Intervals that cover 0, % |
|---|---|---|---|---|
| 2 | 8,000 | −1.05 to +0.93 | up to 0.72 | 93.0-96.3 |
| 3 | 8,000 | −1.09 to +0.64 | 0.59 | 93.5-97.9 |
| 5 | 8,000 | −0.30 to +0.24 | 0.49 | 92.3-97.8 |
| 10 | 8,000 | −0.10 to +0.43 | 0.41 | 93.2-97.4 |
| 30 | 8,000 | −0.36 to +0.08 | 0.23 | 94.5-96.5 |
| 150 | 8,000 | −0.17 to +0.25 | 0.11 | 95.0-96.0 |
| 1,000 | 1,000 | −0.07 to +0.11 | 0.12 | 94.4-96.6 |
| 5,000 | 1,000 | −0.04 to +0.02 | 0.05 | 93.7-95.6 |

## Against the simulator's truth

`dispatch.EventAccuracyStudy TIMELINE FLEET DEVICES 300 SEEDS [FIRST_SEED]` runs the real planner, with 300 s readings and one hour of history. Events last 9 to 16
minutes. A cell with two figures is for the first and the second event. The first seed is 700001.

| Timeline | Fleet | Devices | Seeds | Bias, % | Standard deviation, % | Intervals that cover the truth |
|---|---|---|---|---|---|---|
| `single` | `physical` | 100 | 2,000 | −0.3 | 39.4 | 1,923 |
| `single` | `physical` | 400 | 400 | +0.1 | 17.3 | 385 |
| `single` | `physical` | 1600 | 400 | 0.0 | 7.8 | 377 |
| `single` | `physical` | 5000 | 200 | +0.1 | 3.8 | 186 |
| `after_amend` | `physical` | 5000 | 100 | −0.5, +0.9 | 5.3, 3.6 | 99, 100 |
| `after_amend` | `field` | 5000 | 60 | −0.3, −1.0 | 3.7, 4.6 | 60, 60 |
| `after_rest` | `physical` | 2000 | 200 | +0.5, +1.0 | 5.1, 5.8 | 191, 193 |
| `after_rest` | `physical` | 5000 | 200 | 0.0, +0.8 | 3.1, 3.8 | 189, 188 |
| `back_to_back` | `steady` | 1500 | 60 | −0.2, +0.3 | 0.7, 0.8 | 60, 60 |
| `feeder_beside` | `steady` | 3000 | 40 | +0.1, −0.1 | 0.5, 1.2 | 39, 40 |
| `missing_peaks` | `physical` | 2000 | 60 | +7.5 | 5.7 | 60 |
| `missing_peaks_in_both_arms` | `physical` | 2000 | 60 | −17.1 | 5.6 | 59 |

In the last two timelines, the devices with the highest readings lose them. No method can know those readings, so the total stays biased until they are
imported, and the interval widens for that.

With 500,000 devices and two events of 10 minutes that share devices, all totals of five seeds from 8100001 were within 1.0% of the truth, in `short_displacing`,
`after_early_amend`, `after_restore` and `back_to_back`. The journal has [those runs](interval-shares.md) and [earlier ones](earlier-measurements.md#verified-totals) of the other timelines.

`verification.AccuracyStudy PHYSICAL 20000 1800 60 14 40` treats a fixed 30% of devices that have 14 days of history. Its bias is −0.20% ± 0.24,
38 of 40 intervals cover the truth, and a device that confirms and does nothing earns 0.9% ± 1.0 of the mean.

With 1% faulty meters of any one kind, `verification.FaultyMeterStudy 250000 8` moves the total by at most 0.17% if the faults precede the event, and by
1.23% if they start with it.

## Test vectors

Readings are hourly, in America/Chicago, and the event is on Friday 2026-08-14 from 16:00 to 19:00. Every hour of the day `a` days
earlier reads `1000 + 10a` Wh. The event day reads 400 Wh in the window and 1500 Wh outside it. `BaselineComputeTest` runs these.

| Case | Selected `a` | Shed Wh |
|---|---|---|
| `average_10` | 1-4, 7-11, 14 | 2007 |
| `caiso_10_in_10` | the same | 2648 |
| `caiso_5_in_10` | 8-11, 14 | 3300 |
| `pjm_4_of_5` | 2-4, 7 | 3300 |
| `nyiso_5_of_10` | 9-11, 14, 15 | 2825 |
| `ercot_8_of_10` | 2-4, 7-11 | 3300 |
| `control_group`; one control reads 2000 on earlier days and 3000 on the event day | 1-4, 7-11, 14 | 5007 |
| The same with `--minimum-control-count 1`, which takes the ratio | 1-4, 7-11, 14 | 3610, from 3610.5 |
| `average_10`; the event is on Saturday 2026-11-07, and 11-01 has 25 hours | 7, 13, 14, 20 | 2205 |
