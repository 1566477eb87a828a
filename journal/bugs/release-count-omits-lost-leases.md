# An event's status omitted the leases of a lost cell

**Found by** an independent test of the fix for [`device show`](unknown-lease-not-shown.md).

**How it showed.** After a rebuild and a cancel, `unconfirmed_release_count` was 0 while offline devices stayed curtailed. The console said that every device had confirmed the release.

**Cause.** The count had only the devices that the present cell had selected.

**Fix.** For 15 minutes after a rebuild or restore, a cancelled or ended event also counts each owned device in its scope that has not confirmed its present command.
That applies only if the lost cell can have granted a lease for the event that has not expired: by its known windows, or until 15 minutes after its hard end if the cell lacks one of its revisions.

**Cost.** The count is an upper bound in that time, because no cell can tell which event an offline device holds. The event can stay listed as unfinished meanwhile, and each read of its status scans its scope.

**Tests.** `RebuildDeliveryTest.countsTheLeasesOfALostCellAsUnconfirmedReleases` and `countsLeasesOutsideTheWindowOnlyIfTheCellLacksARevision` failed without the fix.
The first had finished its rebuild without `earlier_results`, which the center sends and from which the cell records its gap.
