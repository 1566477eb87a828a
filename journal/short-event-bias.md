# Why short events verified wrong

## Problem

The 25 s event of the `leader-loss` test verified 4 to 6% high in three runs, a 50 s event 6.4% high, and events of about 20 s at 5M
devices from 5% low to 17% high. Long events were within 1.1%. We suspected the devices' clocks, the attribution of energy at a
curtailment's edges, rounding, the truth's window and an earlier event's rebound.

## The cause: every row rounded the same way

A fourth run of `leader-loss` was 8.9% *low*, and its manifest had the answer: 3,635 Wh against a true 3,990, with
`rounding_error_wh` at -291 and a standard error of 50. Devices without a profile share one baseline, and their readings are whole Wh,
so all rows of a stratum have the same fractional part. Up to 0.5 Wh a row is 7% of that event's 6.6 Wh per device, and 28% of 20 s at 0.32 kW.
The sign depends on the window's length and the controls' mean.

We [knew of this effect](small-control-groups.md#rounding-does-not-average-out), had sized it for a 9-minute event, and reported it
instead of removing it. Nobody read that field of the suspect results. A new deployment has no profiles for its first five working days,
so it would have been paid this way.

| Option | Verdict |
|---|---|
| Report the error, and pay the rounded rows | The earlier choice. The payment stays wrong. |
| Rows in mWh | Not built. Exact enough, but it changes the unit of every export, statement and test vector. |
| Carry each row's remainder to the next row | Not built. The total is exact, but a proof could not be checked without the neighbors' readings. |
| Add a dither from a hash of the window and the device, then round | Chosen. Unbiased, the same in every version, and checkable with `sha256sum`. Two equal devices can differ by 1 Wh. |

Rows with a profile keep plain rounding, because their fractional parts differ: the error was -0.03% for a 20 s event with 14 days of history.

`AccuracyStudy STATISTICAL DEVICES 20 60 0 SEEDS`, a 20 s event with 60 s readings:

| Devices | Code | Seeds | Bias, % | Of which rounding of rows | Range, % |
|---|---|---|---|---|---|
| 50,000 | Before | 40 | +13.2 ± 1.3 | +10.7 | -7 to +28 |
| 50,000 | Dither | 400 | +0.47 ± 0.35 | +0.01 | -19 to +22 |
| 1M | Before | 40 | +5.3 ± 0.4 | +4.4 | +1.5 to +10.8 |
| 1M | Dither and the counter's phase (below) | 40 | +0.39 ± 0.24 | 0.00 | -2.7 to +3.6 |

Three runs of `leader-loss` then gave +0.9, -2.4 and -1.6%, with a standard error of 1.3% and at most 3 Wh of rounding. The second lacked 45 readings.
`AccuracyTest.roundingDoesNotBiasAnEventOfTwentySeconds` fails without the dither, at +9.6%. We did not rerun the 5M events.

**A smaller one in the simulator.** Every energy counter started at exactly 0. An idle battery stays there, so its first discharge of 1.8 Wh
nearly always read as 2. By arithmetic that adds 0.6% to the event above. Counters now start at a random fraction of a Wh. We did not measure this change alone.

## The 50 s event is consistent with noise

It had profiles, and its interval was centered 2.2 standard errors above the truth. `AccuracyStudy STATISTICAL 1000000 50 300 14 100`
has a bias of +0.5 ± 0.3%, a standard deviation of 3.3% and a range of -6.5 to +8.6%, and 97 of 100 intervals cover the truth.
The noise comes from the whole window and the shed only from a sixth of it.

## Wrong guess: the devices' clocks

A device locates the grid by the middle of its last sync's round trip. Time in a node's queue moves that estimate, and curtailed devices sync
four times as often as controls. A unit test confirmed the mechanism: a request that took 230 ms longer than its reply moved the boundary by 115 ms.
So we built two filters, and ran three 15 s events on real processes, with 20 s readings and nearly equal thermostats (1.6 kW of load, 0.32 kW of shed),
40% of them treated. One run each. The error is that of the unrounded rows, with a standard error of 0.10 to 0.16%.

| Agent | Devices, cores | Event right after connecting | Second | Third |
|---|---|---|---|---|
| Unchanged | 250,000, 4 | -0.10% | -0.22% | +0.13% |
| Clamp the old estimate into each exchange's bounds | 250,000, 4 | **-0.62%** | -0.07% | -0.14% |
| Unchanged | 200,000, 2 | +0.03% | 0.00% | 0.00% |
| Take the middle only of an exchange that is more precise than the estimate, else clamp | 200,000, 2 | +0.09% | +0.02% | -0.02% |

The unchanged agent shows no bias, at a reach p95 of up to 2.6 s, so we kept it and committed neither filter. Clamping was worse, probably because it
keeps part of the first sync's error, which the treated devices then lose first. These runs also clear the edges and the truth's window. They had no rebound,
whose effect is [known and intended](small-control-groups.md#a-total-that-was-13-high-and-was-right). We did not test queues of several seconds.
