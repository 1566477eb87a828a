# Shares of an interval, and unbiased totals

## Problem

A hash gave each shared interval to one event. The second of two consecutive events was 6% low, an event on one feeder 7% low, and a fleet of 100 devices 6% low.

## Invariant

The events' shares of a reading are a function of the device's curtailment periods and the reading's time, and sum to one. Rows hold them as exact fractions.
Nothing in them depends on a device's identifier, so a home's meter can have shares from the periods of the home.

## Shares alone change nothing

They have the expectation of the draw: `back_to_back` stayed at +2.0% and -6.6% over 20 seeds. Per interval, the whole error lay in the shared one. In one run of 20,000 devices,
19 kWh went to the wrong event, and about 40 kWh of suppressed rebound to none, because the first event's devices are no controls while it still curtails them.

| Option | Verdict |
|---|---|
| Use the whole reading in the second event, against controls with the same first event | Not built. The shares would exceed one, and it does not apply to a displacement |
| Weight the time after a release by a constant | Not built. Rebound and late appliances have opposite signs |
| Change the truth, so that the two events sum to what the grid saw | Not built. It leaves the 19 kWh |
| Shares that depend on measured rates | Not built. Versions with different cuts would no longer sum to one |
| Shares by time, and an adjustment at rates from a regression | Chosen |

The devices that only one event curtailed identify the rates, and they are already in each result: as its other treated devices, and as the controls that it lost.
The adjustment does not depend on a device's own reading, except through those sums. The prior's weight of one reading was our first choice.

We developed on seeds 1 to 60, and ran these once. Readings have 300 s. Each cell is the range of five seeds from 8100001, for 500,000 devices, in percent of the mean truth.

| Timeline | Fleet | Rows with a shared interval | First event | Second event |
|---|---|---|---|---|
| `short_displacing` | `physical` | 23,231 and 27,913 | -0.62 to -0.28 | +0.39 to +1.00 |
| `after_early_amend` | `physical` | 42,464 and 42,014 | -0.73 to -0.14 | +0.17 to +0.98 |
| `back_to_back`, of 580 and 630 s | `steady` | 129,813 and 152,419 | -0.21 to -0.10 | -0.14 to -0.10 |
| `after_restore` | `physical` | None | -0.44 to +0.30 | -0.55 to +0.24 |

With homes of 1.5 devices, at a358df18 and on five new seeds from 19240001, `short_displacing` gave -0.84 to -0.38 and -0.04 to +1.08, and `after_early_amend` -0.88 to -0.06 and +0.01 to +0.52.

An emergency keeps a bias of about +0.5%, and the event that it displaces of -0.4%. We suspect that a displaced device sheds less than a fresh one, and did not isolate it.
The margin still assumes an error of 75% in `handover_seconds`, and is now up to 12% where the error is under 1%. Long rows and day-matching methods get no adjustment.
Nor did the unsettled ramps [before method version 5](bugs/ramp-out-before-next-event.md): in `after_restore` with steady loads, the first event's ramp-out is -7.8% of its shed, against a true -11.0%. That timeline failed the test of ramps.
`feeder_beside` was already at -1% before this change.

## Day-matching methods

We had assumed that a displacement leaves them 6% low. These biases are of `average_10` with 3,000 devices and baseline days that equal the uncurtailed load, so the baseline has no error of its own.

| Timeline | Fleet | Seeds | First event | Second event |
|---|---|---|---|---|
| `short_displacing` | `steady` | 4 | +0.3% | -0.4% |
| `short_displacing` | `physical` | 6 | 0.0% | -0.6% |
| `back_to_back` | `steady` | 4 | +1.9% | -13.9% |

The last truth counts the first event's suppressed rebound as shed, which no baseline from earlier days contains. An adjustment would make a result differ from its tariff's formula and from the market export, so there is none.
These totals have no interval, and say so. A first attempt used the appliances' generated history, whose own error of about 30% hid the effect.

## Events on different sources

If two events share a home, and one is settled on its devices and the other on its revenue meter, the second figure has the noise of the home's other loads. The sum of the two cannot equal a total from either source unless the second event
is defined as the remainder. Its result would then change with each restatement of the other event, and could not be audited from its own readings. With 9,000 devices and 12 seeds, the bias was within 0.3% on devices, and +0.4% to -1.9% on premises meters, within its sampling error.

## Small fleets

We had suspected the controller, which steers by the controls. That was wrong: it removes controls at random, so their mean is a martingale.
Of 1,000 runs with 100 devices, the 363 with a row flagged `insufficient_history` were 20% low, and the other 637 were 3% high.
A device that is the only one of its type has no control, and without history it was paid nothing.

It is now compared with its own mean in the hour before the event. Leaving it out of events would have wasted its capacity. The study's devices had no
readings before their origin, and now have an hour of them; a device without any still earns nothing. The bias over 2,000 seeds from 700001 is -0.3% ± 0.9.

## Readings that are not missing at random

We removed the expected failure for that bias, which stays. A missing reading earns nothing by rule, and no estimator knows it. The test that the interval covers the truth remains.

## Credit from before the upgrade

The migration takes old releases as confirmed at once. A restatement therefore excluded the intervals in which an offline device had obeyed its first event:
in `ResultParticipantsTest`, the log alone credits 5 of the 8 signed minutes. Taking all old releases as unconfirmed would move the credit of every online device instead.

`SignedCredit` keeps an interval that the previous row credits by an earlier method, unless another event's window now has it and so pays for it. Freezing the whole
old row would pay twice beside an event that has no old version. An interval that no earlier release had credited, because its reading came after the upgrade, follows [the reading's status](bugs/restatement-of-old-event-underpays.md).

## Changed checks

"One event per interval" became "the shares sum to one" in `ProgramUsagePropertyTest`, `MovedPaymentsTest`, the simulation's `ResultModel` and `fault-tests/payments.py`, and
"at most one" in `ReadingCountChecker` and the black-box test, which had that bound before. `MovedPaymentsTest` also compares each device's payments with its true shed, and recomputes each row from its proof's readings.
