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
