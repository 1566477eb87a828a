# A sole voter discarded acknowledged entries behind a zeroed sector

## How it showed

[A torn last log entry](torn-log-tail.md) named it as what remained. The test below reproduced it: the node started, without an acknowledged cancel.

## Cause

A record with a zeroed sector looks like an unfinished write, and nothing else on the disk said how far the log had been acknowledged.

## Fix

A sole voter writes each applied index to `applied-index` before it answers. At a start, a log that ends below that index stops the node, with
its files unchanged. The file is not synced, since a second fsync per entry would add to every commit. A power loss can thus only lower the bound.

What remains: a sector that fails in the same power loss, among entries that were acknowledged after the kernel last wrote the file.

## Cost

One write of 16 bytes per entry on a sole voter. Not measured. A copy of a running sole voter's files that is not atomic may need `log accept-data-loss`.

## Tests

`TornTailTest.soleVoterRefusesToDiscardAcknowledgedEntriesBehindZeroedSector`.
