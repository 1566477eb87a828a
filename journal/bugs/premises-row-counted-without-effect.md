# A premises row was reported as counted while another value stayed in effect

## How it showed

An independent test of a first season found four cases, each with exit status 0. An export that followed a net value was "counted" and never read. After a device's move, the new region counted 400 Wh while the settling one kept 1,000.
A revision with an empty `export_kwh` kept the old export. A revision that marked a spike as invalid left it in effect.

## Cause

The report was computed per series and in one region, but results read a register's three channels in the region that owned the home. A missing value ranked below every revision, and an empty export was no value at all.

## Fix

Invariant: a reading is counted only if all of it is part of its register's energy in the region that settles its time. Of the statements about an interval, the newest revision decides, also one that says "missing".

- `RegisterValues` has the rule between net and directional channels, for results and for the report. It classifies a batch's readings after all of a meter's chunks are added. That also reports an hourly row of which a newer quarter hour hides a part.
- Each chunk is counted by the region that owned the home at its time, which `readings show` prefers too. A conflict in any other region is listed.
- The center sets a new status bit on a missing value, which then ranks by its revision. Stored values lack the bit, so every earlier index reads as before, and published results stay auditable.
- An empty export beside an import is 0, and a lone `import_kwh` column is the import channel.

Ranking every missing value by its revision would have been one line, but changes what old indexes read. Letting a correction's empty cells withdraw would erase the day around the one cell of a wide correction, so only marked values do.
The first version accepted a file that only withdraws values of an unknown meter without a word; that meter is now listed.

## Cost

A long file with an empty export column stores and counts twice the values. After a conflict, a region that had no earlier value stores the new one until a correction or a higher revision aligns both.
Net and directional values of one revision that are in different batches of one file are not compared with each other; the directions count.

## Tests

`PremisesMetersTest`: `withdrawsAValueByARevisionOrACorrectionAndKeepsEarlierIndexes`, `reportsAReadingThatAnotherChannelOrLengthHides`, `comparesAndShowsTheReadingsOfAMovedHomeInTheRegionThatSettlesThem`, and `ReadingFormatTest.readsAnEmptyExportAsZero`.
The property test `storesTheNewestRevisionOfShuffledSplitAndDuplicatedFiles` spreads revised and duplicated days of four interval lengths over shuffled files of all five formats, and compares the store with the truth and the counts with the rows.
