# After a failed mount, the center acknowledged imports and could not be restored

**Found by** an independent test of the operator's tools. 44df8a5a has it too.

**Symptom.** The center's mount failed, and left an empty, writable directory. The center started an archive there, reported it healthy, and acknowledged an import. After the loss of its host, every restore from the real archive was refused as an old copy.

**Cause.** A node took any empty location for a new one. The restore's refusal had no override.

**Fix.** Invariant: a node that has seen its site's directory at a `file:` location never starts an archive there again by itself. `MountedStore` keeps that path in the node's `archive-location`, and fails like an unreachable archive while the directory is absent.
And `archive restore --accept-data-loss` of every site accepts a center that lacks a region's registry change. That is the state of a backup, whose regions are newer than its center, and it is recovered and audited as one.

**Rejected.** A check in memory alone misses the usual case, a mount that fails at boot. Restoring such a center beside surviving regions could give a moved device two owners.

**What remains.** A node whose first start at a location finds the failed mount cannot tell it from a new location. Nor can one whose mount fails between the check and the write, or whose mount point already has the site's directory. The restore of every site then loses the center's changes since.

**Cost.** A lost `file:` archive is filled again only once the operator has created the sites' directories; until then, imports fail. Up to two `stat` calls per access.

**Tests.** `MountedStoreTest`; `RestoreSourceEndToEndTest.archivesNothingToAFailedMountAfterARestart` and `restoresACenterThatLacksARegionsImportOnlyWithEverySiteAndAnAcceptedLoss`.
