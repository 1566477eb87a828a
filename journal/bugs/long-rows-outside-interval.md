# The 95% interval ignored what long rows hold outside the window

**Found by** the comparison with the simulator's truth, in new timelines of `EventAccuracyStudy`. A 16-minute event lies in the first third of an hourly row, and 3,000 physical devices rebound in the rest.

| Timeline | Bias | Margin before | Covered | Margin now | Covered |
|---|---|---|---|---|---|
| `hourly_rows` | -82% | 12%, with 5,000 devices | 0 of 40 | 215% | 20 of 20 |
| `mixed_rows`, every second device | -47% | 15% | 0 of 20 | 110% | 20 of 20 |

**Cause.** A row counts whole, and the standard error had only the window's sampling error.

**Fix.** Method version 5 adds an error of half the rows' baseline and shed outside the window, for at most the event's length. That is a bound, so it is wide. Rows that align with the window add nothing.

**What remains.** The total and the payments keep the bias. If all devices have such rows, no estimator can remove it: a load that sheds and fully rebounds has the same row as one that ignores the event.
A cap at the window's baseline, which `LongRowTest` asks for, only lowers totals. Where a stratum also has finer meters, their mean rebound could correct the rows. That needs more sums in every proof, and was not attempted.

**Test.** `EventAccuracyTest.coversTheTruthIfLongRowsExtendBeyondTheWindow`.
