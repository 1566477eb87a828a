# A sparse import computed the rows of its whole range

## How it showed

An independent test of [an earlier fix](channels-combine-wrongly.md) sent two rows per meter, 30 days apart, for 50,000 meters. The import took 14.1 s instead of 4.5, and the correction 23.8 s instead of 4.5.

## Cause

`RegisterValues.findRowOffsets` summed every interval between the first and the last row: twice per register, and four times for a correction.

## Fix

It sums only the file's intervals, with a margin of the longest row. Whether an interval is in a row depends on nothing further away.

## Cost

None. A correction still copies the whole range for its trial, and is still written to disk once more.

## Test

`EnergySumTest.findsTheSameRowsAtSelectedOffsetsAsInTheWholeRange` checks that the result is unchanged. No test checks the time.
