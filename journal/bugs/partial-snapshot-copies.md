# Interrupted snapshot transfers left partial copies

## How it showed

An independent comparison of the replication module with the source of Ratis 3.3.1 reset connections for 70 s, and found 8 and 9 partial copies of one
snapshot.

## Cause

Ratis gives each transfer a directory, and we deleted them only at a start or a success.

## Fix

The first chunk of a transfer deletes the earlier ones.

## Cost

None known.

## Tests

`FollowerLogTest.keepsOnePartialCopyAfterInterruptedTransfers`.
