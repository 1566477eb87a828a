# A large correction with all imports before all exports was refused

## How it showed

An independent test corrected 70,000 meters whose net energy had superseded an export. The rows were rejected with "Send its export too", although the file had it.

## Cause

A region checks a correction one batch at a time, and the center batched the rows in the order of the file.

## Fix

The center groups all values of a correction by meter, in the temporary file that already groups short intervals. A meter with over 100 chunks starts a new batch if it does not fit into the present one.

## Cost

A correction is written to disk once more, and its problems are listed by a hash of the meter instead of by line. A meter whose own values exceed a batch of 700 kB is still divided.

## Test

`PremisesMetersTest.correctsNetEnergyFromALargeFileWithAllImportsBeforeAllExports`.
