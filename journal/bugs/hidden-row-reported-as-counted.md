# A device's row was reported as counted while a longer row counted

## How it showed

An independent test of long rows imported an hour and its first half. The report had "2 counted" and exit status 0, and results used the hour.

## Cause

A row was compared only with values of its own length and with finer series.

## Fix

After the rows of a batch are added, the region looks for a longer row that still counts instead of each. Such a row is stored, since it counts once the rest arrives, but is reported as a conflict with its line.
The rest can be in a later batch or another partition. So the center checks the stored file once more if it has such a row, or rows of several lengths, and reports that check's result.

## Cost

One more pass over such a file. A dry run has no such pass, and can name rows whose rest is in another batch or partition.

## Tests

`ReadingsCommandTest.reportsNoRowAsCountedWhileALongerRowCountsInstead` failed before the fix. `countsShorterRowsThatReplaceALongRowOnlyTogether` guards the last pass.
