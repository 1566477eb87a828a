# An hourly revision of both directions removes a corrected quarter hour

## How it showed

An independent test corrected the import of a quarter hour, and then imported an hourly revision with an export of 0. That exits with 1, and the hour has no row, not even the corrected one.

## Cause

The hourly export is whole, but the correction outranks a part of the hourly import. A sum has the longer extent of its channels, so all of the hour is missing. Before [rows were sums of whole values](channels-combine-wrongly.md), the hour had an invented value.

## Why it stays open

No fix was attempted. The hourly export has replaced the quarter's, so a fix must keep superseded values or refuse the row. The first changes every read, and the second makes the result depend on the order of files.
A correction that has both directions is not affected.

## Test

`PremisesMetersTest.keepsACorrectedQuarterHourAfterAnHourlyRevisionOfBothDirections` is expected to fail.
