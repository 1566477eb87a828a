# One flipped bit on one node spread to the other nodes and to the archive

## How it showed

An independent test of storage changed one bit on one node, and then let the system copy that file:

| File | Copy | Result |
|---|---|---|
| The record store's working `MANIFEST` | Snapshot, refill | Two of three center nodes were ready, logged no error, and lacked about 120 of 200 acknowledged events |
| A segment on the leader | Partition to the archive | Both intact copies of 14,400 readings were deleted |
| The same | The archive's snapshot, restore | Every voter got the damaged file |

A design review added that a read of a damaged archived partition failed as a transient error, without a log line or an alert.

## Cause

Every path computed its checksum from the bytes that it copied, and so certified whatever damage they had. The files have checksums of their own, but only a read of a block consulted them.
RocksDB never reads its `MANIFEST` back, and at the next open takes a damaged record length for an unfinished write.

## Invariant

A file enters a snapshot's manifest, the archive's snapshot or an archived partition only after it has passed the checksums that its writer made. A record store opens with exactly the table files of its checkpoint.

## Fix

- `StoredFiles.verifyFile` checks segments, table files and blob files. It runs after a file was checksummed or uploaded, so that damage during the copy is found too. A node that finds damage in its own file stops and names it.
  Transfers and backups already compare with the manifest, which is now trustworthy. A restore verifies what it downloads, and tries the previous snapshot.
- Each checkpoint is opened read-only, when it is written and before it is restored, and its `MANIFEST` must list exactly its table files. File numbers are unique, so the same files mean the same records.
- An open segment knew its empty blocks from its mapped footer, so a flipped offset could hide a block from a read or a merge. It now remembers them from the verified footer.
- The periodic check of archived partitions also decodes every block, which finds those that earlier releases uploaded damaged. A failed read raises the same alert, on any voter.

## Options

| Option | Why not |
|---|---|
| Store the database's sequence number in the snapshot | A new format, and it says nothing about the snapshots that exist. The list of files needs neither |
| RocksDB's whole-file checksums | Its Java API cannot verify them for blob files, and existing files have none. `BlobFileVerifier` reads the record checksums instead |
| A method of `StateMachine` | Three wrappers would have to forward it, and one that forgot would verify nothing. The file's suffix selects the verifier |
| Decode the archived copy after each upload | A second download. It also filled the cache of chunks, which then hid later damage from two tests |

A wrong guess: that any shortened `MANIFEST` loses records. Its last record can be without effect, and the store is then whole.

## Cost

Each new immutable file is read and decompressed once more when it first enters a snapshot, and once for each upload. A restore does that twice. The check of an archived partition downloads it twice. None of this was timed.
A file that is written anew for a snapshot has no checksum until the manifest or the upload reads it back, normally from the page cache.

## Tests

`CorruptFileTest` flips a bit in each kind of file, on a leader and on a follower, before a snapshot, an export, a refill and an upload.
`RecordStorageTest` flips a bit in every byte of a `MANIFEST`, a table file and a blob file. `SegmentStoreTest.everyFlippedBitOfAnOpenSegmentIsReportedOrChangesNoAnswer`,
and in `PartitionArchiverTest` `stopsInsteadOfArchivingACorruptSegment`, `uploadAndVerificationFindAFlippedBitInEveryByte` and `reportsDamageThatAReadFindsAlsoOnAFollower`.
