# Which history, and which location

## The problem

Three documented procedures lost acknowledged data with exit status 0. A restore took whatever source existed for the newest, and a node took any writable directory for the archive.

## Invariants

1. **A restore discards no change that one of its sources has, unless an option names that loss.** `ArchiveOrder` compares a log's archive with a backup's snapshot, and `ArchiverTest` checks its cases.
2. **A history that replaces another deletes none of its objects, and needs none.**
3. **The only copy of readings goes only to the marked location, and one list names those objects.**
4. **No run is approved while billing may have a run that the ledger lacks.**
5. **An interrupted restore changes nothing that the next one reads.** A region's two logs are replaced together or not at all. `InterruptedRestoreTest` fails each write in turn.
6. **An accepted loss covers exactly the chunks that were lost.** Every other chunk is still verified, copied and repaired. `FileArchiveTest` compares that with a model.

## The order

A snapshot has the last position that its replica saw in the archive, and the fingerprints of the entries after it. If the archive ends at one of those, the snapshot is that archive with less lag.
Every rule of [the archive](archive.md#invariants) then holds for it, so each log can come from either source, and a single site can be restored. If the archive ends earlier, it is an old copy.
Each restore adds a point to a list in the head and in every replica's snapshot, so a higher index counts only [within one line of descent](bugs/backup-restore-ignores-fork.md).
Time decides only between histories whose positions prove nothing, and if time and index disagree, the operator decides.

## Options for replacing two logs

| Option | Outcome |
|---|---|
| Control first | Its new generation hides its truncation, so the next restore keeps readings of discarded devices |
| Readings first if control has discarded records | Built. A missing tail discards none. After a repair of the control log, the readings stayed truncated |
| Readings first, and void while their `prerequisite_index` exceeds the control log's end | By reasoning: a repaired tail can reach that index |
| Control first, and void until the readings follow | By reasoning: its record takes the sequence of a missing one, which then cannot be copied back |
| Readings first, and void until the control log has their `prerequisite_generation` | Chosen. The control log's record is the commit |

The control log also [records what each restore kept](bugs/second-lossy-restore-returns-readings.md), in case the readings log's record is lost later.

## Options for the location

These were decided by reasoning. Only the last was built.

| Proof | Why not |
|---|---|
| The location has the newest partition | The first partition has no proof, and a partition that is lost for good blocks all later ones |
| The center's records advance there | A center node on the same host shares the failed mount |
| Every voter can read the upload | It needs an RPC, and proves nothing for a sole voter |
| A marker from `cluster init` | The URL can be set later, and upgraded clusters would have none |
| A marker that the log permits once | Chosen |

The logs fill a new location by themselves. At first they filled any empty one, on the belief that a refusal would protect less; [that was wrong](bugs/failed-mount-blocks-center-restore.md) for a location that the node has used. An abandoned location keeps its marker until it is deleted;
a node that still uses it can move a partition there, which `--verify` reports and `archive adopt` copies.

## What no surviving copy has

Each has a test in `SiteLossTest` that is expected to fail.

**A lost region's own cancels and exemptions.** A region that reaches neither the archive nor the center must still acknowledge them (P9), and then has the only copy.
Take two such runs that differ only in one exemption. After the loss of the disks, the center and the archive are equal in both, so no restore can tell them apart. Answering `pending` would break P9, and save nothing.
So the rebuild cancels every begun event, and requires `--exemptions-reconciled`.

**A revocation after a backup.** A return to the backup has the same inputs whether or not a token was revoked later, so it refuses either every earlier token or no such one. Revoking the listed tokens would miss those that were issued and revoked later, since nodes need no list to accept one.
Only a new token secret covers both. If the restore retired the old one itself, the grid operator's and the call center's tokens would stop with it, so it remains the operator's step.

**The changes of an unreachable region, at a restore of the center.** The center acknowledges an exemption or a cancel once the regions concerned have it, without its archive. One region can thus have the only copy.
A restore that left out that region was tried on the state machines, and its center lacked an acknowledged exemption. It would list the home as unprotected, and enroll its later devices so.
The region's archive is no substitute: it lags, and reading it fences nothing, so a delayed message of the lost center could still start an event that the new one does not know. The region keeps running its events meanwhile, and one that is gone for good is restored with the center.
