# A control group for every home, and an interval that holds for two controls

## Problem

Method version 1 left the control group in three cases, and each was a bias with a margin of zero. `PlaceboStudy` runs the verifier on
[public data](default-verification-method.md) without events. Cells are the credited shed in percent of the devices' absolute energy, for
Ausgrid / SGSC / ResStock, over 1,000 randomizations:

| Case | Rule of version 1 | Version 1 | Its intervals that cover 0 |
|---|---|---|---|
| 149 controls | Fall back to `pjm_4_of_5` below 150 | +24 / +27 / +4 | none |
| Solar panels on every second home, 150 controls | Floor the baseline at zero; divide by a sum near zero | +91 / +169 / +83 | 0 / 0 / 7% |
| Self-consuming batteries, 150 controls | Compare a battery with its own history | +17 / +0.4 / +15 | none |
| 150 controls | | 0.0 / -0.8 / 0.0 | 94 / 83 / 95% |

With 150 controls, version 2 stays within 0.25% on all of this equipment, and covers 0 in 95-96%.

## Ratio or difference

The difference of the means is unbiased for any number of controls. The ratio is fairer to a single home, because a large home gains more
on a hot day, but it has a bias of order 1/n and no meaning around zero.

| Option | Result |
|---|---|
| The ratio wherever it is defined | +2.5% (Ausgrid) and +3.5% (SGSC) with 2 controls, in a NumPy prototype with one factor per event |
| The ratio per interval, if the controls number at least the profiles' squared coefficient of variation | +2.8% and +12.9% with 2 controls, +3.0% and +5.5% with 5, +0.1% with 30 |
| The same with 150 times that number, chosen | No cell beyond 2.5 standard errors among 72 |

The coefficient comes from both arms' profiles. Taken from the controls alone, it would make the choice of estimator depend on the draw.
`baseline compute` keeps the second option as its default, because its published test vector is a ratio with very few controls.

## The interval

Student's t alone was not enough: residuals of real homes are skewed, and a small sample that misses the tail has both a low mean and a low
variance. Coverage in the prototype, in percent, as the lowest and highest over the three data sets and 2 to 150 controls:

| Option | Coverage |
|---|---|
| Ratio, t | 83.5-95.7 |
| Ratio, t, residuals corrected for leverage | 86.6-96.6 |
| Difference, t | 88.5-95.9 |
| The same with a floor from the treated arm's variance | 94.5-99.3. Also rejected because that variance changes under a real event, so a placebo would no longer test it |
| The same with the Edgeworth term, 1.08 times the squared skewness over n | 91.6-97.8 |
| The production verifier: 3 times the sample's squared skewness over n, plus 0.5 / n | 92.3-97.9, also with solar panels and batteries |

The two constants were chosen once, from the prototype's results on the same homes, so the last row is a calibration and not an independent
test. The solar and battery variants and the [events against the truth](shared-intervals.md) played no part in it. The band has no slack at 3 to 5
controls: a first run with 2,000 randomizations had two ResStock cells at 98.3%, which were 97.9% and 97.8% with 8,000.

One study of events covered the truth in 186 of 200 runs, which a true 95% gives in about one study of eight. `EventAccuracyStudy single physical 5000 300 600 500001` then covered it in 574 of 600, or 95.7%, so the constants stay.

## Missing readings

A missing interval earns nothing, so a total with 12% of its readings outstanding is 12% low. Imputing them would pay for shed that no meter saw.
The total stays as measured, states its coverage, and its interval reaches up to the extrapolated total. That assumes that readings are missing
at random. A first run of `EventAccuracyStudy` showed the other case by accident: its meter ranges were too narrow, so only rebounding
devices lost readings, and the total was 4% high with no interval covering the truth. An enrolled range must contain a healthy device's peak.

The interval allows for the worst case, and so is wide: with a fifth of the readings missing at random, the total is 20% low and its margin 113%.

## Cost

The first pass now builds the treated devices' profiles too. `VerifierBenchmark 100000 4` took 3.3-3.5 s of CPU against 3.0-3.2 s, in the third run
of each of three alternated processes on a shared machine; the second runs took up to 4.7 s against 3.5 s.
