# Windows, shared intervals and one counterfactual

## Problem

Method version 1 read the window from the event's newest specification, and gave an interval to the event that began last.

| Case | Error |
|---|---|
| An earlier end reaches a cut-off region late | 240 of 1,601 Wh |
| Another event ramps in, before its own window | 30% low |
| Two events command a device within one interval | -9.5% and +12.9%, with margins of 0.5% |
| An event starts minutes after another | 13% above the truth, with a margin of 2% |

The first two are one mistake. `CommandTimes` now folds the revisions in the order and at the times of the region's log, and everything
else is derived from each device's commanded periods. On real processes these cases give 1,695 of 1,702 Wh, and 10,600 against 10,577 Wh.

## An interval that two events commanded

| Option | Verdict |
|---|---|
| The event that began last, or the one with more seconds | One round displaces all devices at the same instant, so every fixed rule moves all of them the same way |
| Split the reading by seconds | One reading would count in two results |
| Impute the loser's part from its other devices | Credits the interval twice, and a proof would not add up |
| Draw the owner by a hash, in proportion to the seconds | Chosen, and [later replaced](interval-shares.md). The same expectation as a split, and the home's sum over both events is unchanged |

With steady loads, displacement now gives -0.1% and -0.2%. We expected the same everywhere, and were wrong. Seconds are a fair key only if both
events shed at the same rate within the interval. These are the biases of the first and second event, for second events of 10 to 12 minutes on
300 s readings, with 5,000 devices:

| Timeline | Steady | Physical | Late appliances |
|---|---|---|---|
| `displacing` | -0.1, -0.2 | -1.0, +0.4 | +0.7, -0.5 |
| `after_amend` | +2.0, -2.3 | +2.3, -2.8 | -2.3, +2.4 |
| `back_to_back` | +2.1, -5.9 | -0.2, -2.0 | -2.0, +3.7 |

Rebound and response delays shift energy inside the interval, with either sign, and one reading cannot show it. The error is confined to one interval
per device, so it shrinks with the event's length. Rows state the time concerned as `handover_seconds`, and the standard error has a term for it. At half
of the event's mean power, the last cell covered the truth in 89 of 100 seeds; at three quarters, which we kept, in 95. The price is a margin of up to 27% in
`after_amend`, where the error is 3%.

## The counterfactual

The controls of an event that follows another are rebounding, so they measure "without this event". The simulator compared with "without any event".
Moving the verifier to untouched controls would leave the recently used strata without any. So the truth moved: an appliance that a second event
takes gets a copy that the second event never reaches. For concurrent events both compare with untouched homes; otherwise an emergency would be credited with
suppressing a rebound that the first event no longer offsets, and the two would sum to more than the grid saw. `after_rest` is now at -0.14% ± 0.12 over 150
seeds of 40,000 devices. At 5,000 devices it is at +1.1% ± 0.3, and a single event at -0.6% ± 0.3. We suspect the controller, which steers by the same controls, but did not isolate it.

The earlier event's effect can be negative. In the first run of `scenarios/overlapping-events.yaml`, the live truth still used the old counterfactual, and showed
52 MW where the controls measured 38 and the new truth 39. That run's four results were within +0.7%, -0.9%, -6.9% (one feeder) and -3.6% of the truth, all inside their intervals.

A report decides "finished" once per event, and the verifier per stratum. They differ for a late stratum that was surveyed after a concurrent event finished.
