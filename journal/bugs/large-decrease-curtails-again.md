# After a large decrease, rounds curtailed more homes

**Found by** an independent test of dispatch, on real processes.

**Symptom.** A target of 200 constant loads was lowered to 50. The shed reached the new target, rose to 254% of it, and then stayed at 152%.

**Cause.** After a decrease by more than half, `ShedTrend` extrapolates the measured fall of the shed. For loads that return at once, that fall is
one step, which it took for a rate. The minimum on time then kept the added devices.

**Fix.** The forecast fall is limited to what the released devices still shed, plus their measured rebound. Both are 0 once constant loads have returned.

The first attempt limited it by a second trend instead: the fall that no command explains. It held constant loads too, but deepened the dip of
thermostats 15 minutes after the decrease, when the settling curves stop tracking the release.

These are the lowest true shed of `DecreaseStudy`, as a share of the new target, with one seed each:

| Fleet, devices, seed | Decrease, minute | Before | First attempt | Fix | Standard error |
|---|---|---|---|---|---|
| `field`, 200,000, 3 | 60%, 10 | 100.3% | 97.8% | 100.1% | 1.8% |
| `field`, 200,000, 3 | 85%, 10 | 107.0% | 98.2% | 107.4% | 5% |
| `field`, 200,000, 3 | 90%, 20 | 113.3% | 113.1% | 113.3% | 7% |
| `slow`, 100,000, 3 | 85%, 15 | 97.8% | | 97.7% | 7% |
| `steady`, 50,000, 3 | 85%, 7 | 98.8% | | 98.7% | 0.7% |
| `physical`, 200,000, 6 | 85%, 7 | 88.5% | | 87.6% | 6% |
| `physical`, 200,000, 6 | 95%, 7 | 67.9% | | 65.0% | 17% |

The column "Fix" includes the other controller fixes of the same release. In the `steady` run, the shed one minute after the decrease fell from 270% to 228%.

**Test.** `TargetHoldTest.addsNothingAfterADecreaseHasReachedItsTarget`, with 100 to 20,000 devices and decreases of 10% to 95%.

**A cost that was found later.** On `field` with 1M devices and seed 3, a decrease by 90% in minute 5 dips to 87.5%, 20 minutes later; 0.2.0's figure was at least 97%. Without the limit on the fall where
the response delay exceeds 30 s, that run dips to 97.6%, and one by 95% in minute 10 is unchanged. This was not adopted; see below.

A trace shows the cause. The released thermostats pass from shedding to rebounding, so both terms of the limit are near 0 just as the shed reaches the target: it allows a fall of 4.3 MW, against a trend of 9.0 MW.
Two remedies were measured, also on 20,000 devices whose meters all refresh every 120 s, with seeds 61 and 62:

| No limit at a delay over 30 s, once released devices | `field`, 1M | `constant` with those meters | `steady` with those meters |
|---|---|---|---|
| Rebound or go on shedding | Not run | 3 minutes after a decrease by 90%, 250% instead of 116%: this bug again | Not run |
| Rebound by 5 standard errors | Dips to 97.6% | Unchanged | The renewed peak is up to 36 points higher |

The second is the one to continue with. It needs a field in the controller's state and a run of the whole table, and is not adopted.

**Also open.** Without either remedy, `steady` with those meters rebounds before any report shows it. A decrease by 75% in minute 10 dips to -4% and 21% of the new target, and then rises to over 200%.
One by 90% dips to -172% and -141%, and rises to about 450%. Neither this nor the dip to 87.5% has a test; eight runs with 50,000 devices did not show the latter.
