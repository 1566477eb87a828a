# Attempts to hold the target better, which failed

Each changed one rule of the closed loop, and was not kept. Figures are the true shed, as a share of the target. They are one or two seeds each.
`StepScheduleTest`, `LargeDecreaseTest`, `MixedFleetTest` and `ControlledReturnTest` have the cases that are expected to fail.

## Late steps after gaps

Guess: the occurrences use up the controls because rounds take unused devices before released ones. The run had `physical`, 20,000 devices, and steps of 20 minutes at 5, 12, 8, 0, 15, 10, 0, 12 and 10% of the capacity.

| Released devices are taken | Controls after step 3 | After step 5 | Last step, from its fifth minute |
|---|---|---|---|
| After four fifths of the unused ones, as now | 7,838; 8,242 | 1,669; 1,673 | 47% to 147%; 19% to 120% |
| After half of them | 10,311; 10,275 | The same | 57% to 141%; 29% to 126% |
| First | 9,938; 9,361 | The same | 50% to 142%; 19% to 124% |

The guess was wrong. Offsetting the rebound takes every device outside the holdout in any order. New controls for each occurrence would need a result for each.

## A large decrease

| Attempt | Gain | Why it failed |
|---|---|---|
| Release the whole excess at once, without the margins for a rebound | 6 minutes after a decrease by 90% on `field`: 179% instead of 344% | After one by 95%, `steady` dipped to -496% instead of 103%, and `field` to 77% instead of 87% |
| A reserve against sampling error of up to 100% of the target, instead of 10% | The dip after a decrease by 98% rose from 25% to 113% | The shed then stayed between 136% and 375% |
| No such reserve, against the renewed peak of 129% on `constant` with 1,000 devices | None | Whole devices cause it, of 8% of the target each |

Releasing every device gives 91% after 2 minutes and -414% after 25, so a fast fall and no dip exclude each other unless further devices offset the rebound.

## A weak vendor

Trusting late reports sooner, with an error of 5% of the prediction's change instead of 25%, raised minutes 12 to 19 of `weak-vendor` from 83% to 90%, with 60,000 devices.
Its worst minute stayed 20% short, since no report has arrived by then, and 78% of its minutes stayed within 5%. On `mixed`, the worst error rose from 2.7% to 5.5%.

## Homes that a feeder's limit holds

A feeder's window is chosen for 70% of its limit. `ReturnStudy rebound FLEET 50000 201 201 1 0`:

| Share of the limit | Last device returns after | Worst feeder |
|---|---|---|
| 70%, `physical` | 7.9 hours | 75% |
| 90%, `physical` | 6.6 hours | 96% |
| 90%, `field` | 5.5 hours | 109% |
| 120%, `physical` | 4.6 hours | 119% |

Every shorter return that was tried either exceeds a limit on some fleet, or still takes most of a night.

## Two raises 8 s apart

Eight more runs, on `field` with 10,000 devices and the raises 35 to 210 s into the event, selected at most 0.8% more devices than one raise. The 50% of one run on a cluster is still not reproduced.
