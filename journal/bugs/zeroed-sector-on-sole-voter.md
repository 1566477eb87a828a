# A sole voter discarded acknowledged entries behind a zeroed sector

## How it showed

[A torn last log entry](../torn-log-tail.md) named it as what remained. The test below reproduced it: the node started, without an acknowledged cancel.

## Cause

A record with a zeroed sector looks like an unfinished write, and nothing else on the disk said how far the log had been acknowledged.

## Fix

A sole voter writes its commit index to `applied-index` before it applies an entry. At a start, a log that ends below that index stops the node, with
its files unchanged.

The first version did not sync the file, to spare a second fsync per commit. A sector that failed in a power loss could then still take acknowledged entries
with it unnoticed, since the file was as old as the kernel's last writeback. It is now synced. No test shows that, since it needs a power loss.

The entries themselves cannot be recovered: a sole voter has no second copy.

## Cost

A second fsync per commit on a sole voter. Not measured. A copy of a running sole voter's files that is not atomic may need `log accept-data-loss`.

## Tests

`TornTailTest.soleVoterRefusesToDiscardAcknowledgedEntriesBehindZeroedSector`. `soleVoterKeepsAnAcknowledgedEntryWhoseSectorFails` is expected to fail.
