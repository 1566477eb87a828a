# Biased totals, and intervals that missed the truth

**Found by** a review of the journal's own studies. We added the timelines `feeder_beside`, `missing_peaks` and `missing_peaks_in_both_arms` to `EventAccuracyStudy`, developed on seeds from 1, and then ran
seeds from 100001 once. Readings are of 300 s. A figure after ± is a standard error.

| Timeline, event | Fleet | Seeds | Bias before, % | After | Covered before | After | Mean margin before, % | After |
|---|---|---|---|---|---|---|---|---|
| `feeder_beside`, the wide event | 3,000 steady | 40 | +6.7 ± 0.2 | +0.6 ± 0.1 | 2 | 37 | 4.9 | 1.6 |
| `feeder_beside`, the feeder's | 3,000 steady | 40 | -7.7 ± 0.3 | same | 40 | 40 | 13.9 | 13.9 |
| `missing_peaks` | 2,000 physical | 60 | +9.4 ± 0.7 | same | 48 | 60 | 19.6 | 34.4 |
| `missing_peaks_in_both_arms` | 2,000 physical | 60 | -15.9 ± 0.7 | same | 11 | 60 | 11.4 | 33.1 |
| `single` | 100 physical | 1,000 | -6.3 ± 1.4 | same | 931 | 941 | 99.3 | 102.5 |
| `back_to_back`, first | 1,500 steady | 60 | +2.2 ± 0.1 | same | 60 | 60 | 13.2 | 13.2 |
| `back_to_back`, second | 1,500 steady | 60 | -6.5 ± 0.1 | same | 60 | 60 | 11.3 | 11.3 |
| `after_rest`, first | 2,000 physical | 200 | +0.6 ± 0.4 | same | 192 | 192 | 10.7 | 10.7 |
| `after_rest`, second | 2,000 physical | 200 | +0.9 ± 0.5 | same | 191 | 191 | 12.8 | 12.8 |

The 91% of `after_rest` did not recur on these seeds, with a smaller fleet.

We ran every row again at 091f13dc, on seeds from 700001; [the manual](../earlier-measurements.md#results-against-the-simulators-truth) has those figures. No bias moved by more than two standard errors of the difference.
The largest changes are those of `missing_peaks`, to +7.5 ± 0.7, and of both arms, to -17.1 ± 0.7. The intervals of the biased cases covered the truth in 95-100% of the runs, and the others in 92.5-96.5%.

## Beside a narrower event: removed at its cause

The narrow event changes the share of its homes in one arm. `ScopeStrata` divides each stratum at the scope, so each part meets its own controls. It divides by scope and not by the narrow event's
candidates, which can depend on the wide event's arms. All narrow scopes form one part, because 500 feeder events would leave most parts without controls. A part that would lack two controls is not divided, and keeps its bias.

The first version read the present feeders. An independent test renamed a feeder after both events, and all 32 payments changed, from 1,048 to 966 Wh. The first import that changes a label now saves the devices of each
begun narrow event's scope (`ScopeRecords`). The records of curtailed devices would not do: they omit controls, and expire. `ResultParticipantsTest.keepsTheDividedStrataThroughALaterChangeOfLabels` shows it.

## Readings that are not missing at random: covered

No estimator knows what a missing reading was. The rows were already flagged. Each arm's missing intervals now add a common error of the root mean square shed of a measured interval. Our first version
let Student's t and the extrapolation multiply that term, and gave ±46,000 Wh for a shed of 600. The price is a wider interval also where readings are missing at random. It is an assumption, not a bound.

## Small fleets: [explained later](../interval-shares.md#small-fleets)

The bias is a seventh of the standard deviation. We suspect the controller, which steers by the same controls, and did not isolate it. Separate controls for verification would halve groups that are already too small.
Devices without two controls added nothing to the variance; now they do, which covers 10 more of 1,000. Such rows are flagged `small_control_group` or `pooled_controls`.

## Shared intervals: [adjusted later](../interval-shares.md)

One reading cannot show how two events' effects divide. Using it in both results would be unbiased for the second event, but a reading would count twice, and a home's sum would no longer be its shed.
The rows are flagged `shared_intervals`, and every interval covered the truth. The feeder's event above has such rows too.

**Tests.** `EventAccuracyTest.verifiesAnEventBesideOneForAFeederOfLargerHomes` and `coversTheTruthIfReadingsAreMissing`.
