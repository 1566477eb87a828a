# A restore mishandles changes of the topology

**Found by** an independent test of the recovery tools, and an independent test of the operator's tools.

**Symptom.** `region add` made earlier backups unusable. After a backup's restore, a replaced node kept its vote. A connector never reached a region on new hosts. An outdated `cluster.yaml` restored the center without fencing an added region.

**Cause.** Each place assumed that the log, the backup and `cluster.yaml` name the same nodes.

**Fix.** A region that the backup lacks starts empty. The next topology derives its removals from the configuration too, if that is newer than the log. A connector without a serving node reads `cluster.yaml` again. The restore refuses a configuration that lacks a logged region.

**Cost.** None.

**Tests.** `RestoreSourceEndToEndTest`, `RestoredTopologyTest` and `MovedCellTest`.
