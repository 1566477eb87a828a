# Empty cells and single directions erased, revived, hid or invented premises readings

## How it showed

An independent test of meter files, with scripts and a fuzzer, found five cases. 44df8a5a has the same causes.

| Stored | Then | Result |
|---|---|---|
| A day of imports | A wide correction with one cell in each direction | 1 reading instead of 96, exit status 0 |
| Net energy that superseded an export | A corrected import, and an empty export | The export counted again: -4,300 Wh instead of 700 |
| Net energy that superseded two missing directions | A corrected import | "Conflicted", but the net energy was gone |
| An hour of both directions | A quarter hour of import | 3,100 Wh for the hour, which no file had |
| An import of revision 2 | An empty export of revision 1, or the reverse order | Missing, exit status 0 |

## Cause

Each channel was ranked and checked alone, and [earlier fixes](correction-of-one-direction.md) predicted the effect on the other channels case by case. Nothing looked at the rows that a reader gets.

## Fix

Invariant: **each row is a sum of whole cells, and a file changes the rows only as its report says.** A correction's cell is shown, or is rejected and changes nothing. An imported cell is shown or reported, unless its own file or one that is not older has a gap there.

- `RegisterValues.computeStatus` makes a long reading missing if a part of it is replaced, or the other direction does not nest with it.
- `CorrectionTrial` applies a correction to a copy, and computes the rows with the reader's code. It rejects what is in no row, or beside a superseded value, and repeats that until nothing changes. Empty cells are not stored.
- An import is stored in any case, so that the order of files does not matter. The same computation of rows reports it as a conflict if it is hidden, or hides a newer value.

The first rule would change published results, so it applies only where one of the values has a revision scope. Every new value now has one, and none of 44df8a5a has.

Rejected:

- Reading an older missing export as 0. NEM12, CMEP and Green Button stamp each channel separately, so a real gap would silently become 0.
- Refusing the older gap. The result would depend on the order of files, and a missing import would count as 0.
- Refusing every corrected export without a stored import. `PremisesStoreTest` showed that this refuses meters that only export at times. It is refused only beside an empty import cell, as before.

## Cost

If the directions come in separate files, and one has a gap with an older revision than the other's value, the second file now exits with 1. It is stored whole. A [large file that fills such a gap itself](large-revision-sorted-by-direction.md) did so too.
A correction can no longer fill a missing interval with one file per direction. An import computes each meter's rows twice; that [slowed sparse files](sparse-import-scans-the-range.md). An hourly revision can [remove a corrected quarter hour](hourly-revision-removes-a-correction.md).

An import still ranks each direction by its own newest revision, also past net energy of a revision between them.

## Tests

`PremisesMetersTest.showsSumsOfWholeCellsAndChangesThemOnlyAsReported` checks the invariant on seeded files, and `combinesTheChannelsOfTwoFiles` has the five cases.
`EnergySumTest` checks that the values of 44df8a5a give the same row as before.
The property test also found a defect in the fix: an older long row removed newer rows without a report if its own file had a gap.

`storesTheNewestRevisionOfShuffledSplitAndDuplicatedFiles` required exit status 0 of every file, and so required the fifth case. It now computes the exit status and the number of conflicts from its own model.
