# Some values in a log entry stopped every replica

## How it showed

A design review noted that any exception in `apply` stops a site for good, and that the center trusts its proposers. A sweep then replayed recorded histories with 30,000 changed entries, each with one field at a boundary value. These threw:

| Log | Entry |
|---|---|
| Center | An import with malformed or out-of-range records, or an unknown retained field; a negative target; a rebalance that names a region without a share; a local cancel with more revisions than events; a time before 1970 |
| Control | A malformed bitmap in a design or in `confirmed_devices`; fragments whose content has no format version; a restore that lists an event twice; a cancelled event with a start near the smallest integer |

I found no request that produces one of them, since the proposers check first. An import beyond the directory's 134M devices would have.

## Fix

`CenterInputs` turns such an entry into a refusal, and `RegionInputs` rejects the others, before anything changes. My first version exempted older entries by their format version, which the architecture test forbids. It was also needless: no proposer wrote such an entry.

Catching every exception of `apply` was the alternative. The state would then be changed in part, and a replica that started from a snapshot of it need not continue as the others do.

Three stops remain on purpose, since skipping the entry could make replicas diverge: an unknown format version, an unknown kind of entry, and a round from which a node derives other devices than its proposer. The test therefore replaces derived rounds by listed ones.

## Cost

The center decodes each batch of an import twice. Not timed.

## Test

`BoundaryEntryTest` also requires that a replica from a snapshot returns the same results and reaches the same state. With 80 seeds instead of its 2, only the negative time still failed, and was then fixed.
