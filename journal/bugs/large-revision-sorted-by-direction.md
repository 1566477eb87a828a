# A large revision with all imports before all exports reported false conflicts

## How it showed

An independent test of [an earlier fix](channels-combine-wrongly.md) filled an outage of both directions in a file of 20,000 meters. It exited with 1 and "Send them in one file", although every value was stored and shown.

## Cause

A region reports hidden values one batch at a time. The center groups 16 MiB of values at once, so the import was compared while the export still had its older gap.

## Fix

If a later part of any meter has none of the channels of its first part, the center partitions the encoded parts by meter and batches them again, before it sends any.

Rejected: grouping every revision's single values, as those of a correction are. Most NEM12 files have revisions, and would all pay for it. Not reporting hidden values of large files would hide real gaps.

## Cost

Every import keeps two integers per meter. A file with separated channels is written to disk twice more, and its problems are listed by a hash of the meter.

The false conflict remains possible in three cases: a large file is sorted by time and then by direction, so that a meter's first part has both; one meter exceeds a batch of 700 kB; or a region's encoded values exceed about 500 MB.

## Test

`PremisesMetersTest.fillsAGapFromALargeRevisionWithAllImportsBeforeAllExports`.
