# The simulation rejected two legal histories of a moved device's readings

**Found by** the deterministic simulation. In both, the model contradicted the documents, and the product is unchanged.

## A late acknowledgement of a reading that a lost cell had held

**How it showed.** Seed 58 of 228816f3: "The owner lacks its acknowledged reading". It still failed with [the fix for rebuilding cells](rebuilding-cell-stores-moved-readings.md), and passed on later commits only because its history had changed.

**Cause.** A device moved from north to south at 87 s, and its syncs carried the reading of that interval. South forwarded it. North was lost at 147 s, and restored by 165 s from a backup of 103 s,
which [loses that reading](../../docs/reference/guarantees.md#after-a-lost-site). South acknowledged it in a sync reply at 236 s. The model assumed that an acknowledgement follows its commit within 40 s, the longest delay of a link.
But [any later reply](../../docs/reference/device-protocol.md#keepalives) may report the commit, and a moved device's gateway outlives the lost cell.

**Fix.** At a loss, the simulation reads the lost cell's stores. A reading that they held may be lost, if its device has moved and carries readings in syncs. With only this change, the seed passes at 228816f3.
We rejected a longer delay for all readings, since it would also excuse those that the lost cell never had.

## The interval of a move in both stores

**How it showed.** Seed 910016 of b4e6291a: "P7: reading_count=2".

**Cause.** A device moved at 116 s while it was offline, and the new region selected it at once, and so [took the interval over](interval-of-move-unpaid.md). The device sent that reading to its former region,
was redirected, and sent it again. Both stored it. Only the new region credits it, but the check counted every stored copy.

**Fix.** The source's copy does not count if the source has ceded the interval, the destination has selected the device within it, and the values are equal. `ResultModel` still checks that no interval
counts for two events. The seed passes with only the changes of the model.

A second reader checked both changes. The first excuses only readings that the lost cell is seen to have stored. The second excuses only an equal copy, and takes the cession from the product, so it cannot find a wrong one.
