# A correction of one direction left a gap missing, or erased a reading

## How it showed

An independent test of the fix for [empty cells](empty-cell-changes-other-channel.md) found two regressions, both "counted" with exit status 0. After an empty row, the correction `0.7,` left its interval missing.
The correction `,0.1` made a stored net reading missing.

## Cause

An empty row stored a missing export, which a correction's empty cell no longer replaced. And a corrected export outranked the net value, beside an import that the correction had left missing.

## Fix

Invariant: only a mark makes an export missing, and a correction makes no interval missing unless it marks it so.

An empty row now withdraws its export to `ABSENT`, which counts as 0. Storing an actual 0 was rejected, since the real row of the same revision would conflict with it. Storing nothing would bring a withdrawn export back.
The region rejects a corrected export that would replace net energy without an import. A correction that a missing other direction hides is reported as a conflict.

We first reported that for imports too. The property test of split files failed: the two directions come in separate files, each with its own gaps, and such files must import with exit status 0. So an import still counts per channel.

The first fix rejected the export only beside an empty import cell. A test of it showed that a file of exports alone still turned 1,000 Wh into -100, or revived a superseded import, so the rule now has no such condition.

## Cost

A correction of net energy whose exports precede its imports by a whole batch must be sent twice; the first report names the lines. The unreleased readings entry has one more status; stored values of 44df8a5a never have it.

## Tests

`PremisesMetersTest`: `fillsAnEmptyRowFromItsImportAlone`, `reportsAValueThatAMissingDirectionHides`, `replacesNoNetEnergyByACorrectedExportAlone` and `erasesNoReadingByTheEmptyCellsOfACorrection`. All failed before the fix.

## The mirror image

A later independent test sent a corrected import alone, over net energy that had superseded an export of 5 kWh. The export counted again: -4,300 Wh instead of 700, as in 44df8a5a.
The region now rejects that row unless the same batch corrects the export too (`revivesNoSupersededExportByACorrectedImportAlone`).
Ignoring a superseded export on every read would be simpler, but would change the audit of a published result. A plain import still ranks each direction by its own newest revision.

That has a cost, which the next test found: a file with all imports before all exports is refused for such meters if the two are in different batches, as with 70,000 meters. It must be sorted by meter. We kept the refusal, since the wrong value was silent.

[One invariant](channels-combine-wrongly.md) later replaced these rules, and [grouping by meter](large-correction-sorted-by-direction.md) removed that cost.
