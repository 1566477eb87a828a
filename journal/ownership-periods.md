# One list of ownership periods per device

## Problem

A move took effect at an arbitrary millisecond, while an offline device could obey its source for 15 more minutes. Both regions then inferred who
owned each nearby interval: from the reading's status, the source's claim, the destination's first selection, log gaps and lost results.
Nineteen bugs came from those rules, and each fix added another. An interval could still be paid twice, by the wrong event or by none.

## Invariant

Each device has one append-only list of `(region, epoch, start)` that partitions time. **Every curtailment and every stored reading lies in a period
of its region.** The owner of a reading is a function of the device, the interval's start and that list alone.

1. The source commits the release. From then on it takes no reading that starts after the release.
2. Once the device has confirmed, or no curtailment can be in transit, the source commits the period's end in a second entry. The end is the first
   interval boundary after the present time and after the last curtailment that the device can hold.
3. The center appends the destination's period at that end, and sends the list with the adoption.
4. The destination selects the device only from then on.

A cell's copy ends with its own last period, so no later move changes it.

## Options

| Option | Verdict |
|---|---|
| One fixed region keeps each device's readings | Rejected by reasoning: a cut-off region could not verify its moved devices |
| Store anywhere, and join in the verifier | Rejected by reasoning: two logs have no common order for first values and corrections |
| A boundary at the next whole hour after the longest lease | Every aligned imported row has one owner, but each moved device is unavailable for 15 to 75 minutes |
| **A boundary on the reading grid, after the last possible curtailment** | Chosen. A device that confirms is unavailable for one interval at most. An imported row can span the boundary, and is then reported. |

## What the model showed

`model/ownership_periods.pml` has 1,585,616 states. Removing any one of five rules violates the invariant:

| Removed rule | Counterexample |
|---|---|
| The end is proposed after the release has committed | The proposer pauses, and the source stores a reading beyond the proposed end |
| The end follows the last lease | An offline device curtails in the destination's period |
| The destination waits for its period | It curtails in the source's period |
| The source takes no new reading between its two entries | As in the first row |
| No region takes a reading of an interval that has not begun | The source stores a reading of the destination's period |

The last rule was missing from the first design. A reading may end up to 5 minutes in the future, which on a grid of 60 s is five intervals.

## Migration

Only a move's destination knows the confirmation and its own first selection, from which the released rules chose the owner. The center of 0.1.0 stored no move, and that of 0.2.0 only the last.

| Option | Verdict |
|---|---|
| Require empty outboxes, and no move in the last 48 hours | Rejected: an operator cannot check an offline device |
| Round every move up to the grid, at each site alone | Rejected by reasoning: a restatement would drop what the source paid for an offline device, and the interval that a destination took over |
| Keep each region's exceptions beside its list | Rejected: the markers would stay in the live code |
| **The destination computes the boundary, and the center sends all sites the union once** | Chosen. Until then a source's period can end early, but no two overlap. |

An old outbox needs no conversion. A receiver refuses a chunk that it does not own, and the sender routes it again by its present list.
`OwnershipStepsTest` and `ReadingForwardingTest` cover both on state machines. If 0.2.0 made a move and f5ea7f3c later forwarded curtailed readings from after it, the source [credits them by their marker](bugs/restatement-of-old-event-underpays.md).

## What the tests found

`MovedPaymentsTest` runs each random history three times, with other orders, batches and paths of the same readings. `-Dpayments.seedCount=N` sets the number of histories.

| Finding | Outcome |
|---|---|
| 12 of the first 20 histories paid differently when forwarded readings waited in the sender's store: 320 Wh against 0 in one row. They had become the moved device's baseline. | A row now excludes the unowned intervals of its baseline days. A separate key range needs a sparse store, and dropping that path would [lose readings](bugs/full-outbox-drops-readings.md). |
| Of 200 histories, one left an interval unpaid | The test's device applied one event's ramp to another's curtailment, against the protocol. The test was corrected. |
| Simulation seed 55 left an interval without an owner | A restored center sent a second adoption, whose list the owner ignored. It now takes the list. |
| Simulation seed 92 never emptied an outbox | A restored center ended a period without telling its cell. We had written that call and not made it. |

An end that ignores the lease fails 2 of the 10 default histories. Selection before the period's start fails 6 of them.
`fault-tests/random_credit.py` passed with seed 7006, which had [failed on a moved device's ramp](bugs/ramp-of-move-unreported.md): 713 curtailed intervals, 57 of them of moved devices. A seed does not fix its timing.

## Replaced checks

A destination can no longer curtail a device in the interval of its move, so checks that needed that cannot set up.

| Earlier check | Replacement |
|---|---|
| The interval of a move is paid by the wrong event or, after two moves, by none | `fault-tests/moved_payments.py`: the obeyed event pays every curtailed interval |
| It is unpaid if the source's scheduled event is cancelled | The same |
| A restored source pays it again, with or without a cancel after the backup | `RebuiltOwnershipTest`, the restores of `MovedPaymentsTest`, and the simulation's check of one owner per interval. None runs on real processes. |
| One of the regions takes a row that spans the move; a correction with `--owner-region` follows a new meter range | `fault-tests/moved_payments.py`: the row is reported, and the correction counts without the option |
| The cases of `ReadingForwardingTest` and `ResultParticipantsTest` on ceded intervals, markers and handovers; seed 1207043 | The new cases of both classes, and `MovedPaymentsTest` |

A review by someone who had not written `fault-tests/moved_payments.py` found it less strict in four ways, and added each:

| It lacked | It now |
|---|---|
| Devices that the source's running event had released before the move | Opts out half of the curtailed group first |
| A check that the destination curtailed each group, so a group could pass without a case | Requires that |
| A long row over a partly stored time, for a device that moved while offline | Requires that the source credits exactly the row's energy, and audits the export |
| A check that the first meter range refuses the correction | Requires that of both owners |
