# Uncommitted entries under an installed snapshot were replicated as committed

## How it showed

An independent test of replication let a leader append entries that reached nobody, crash, install a snapshot while its own log was longer, and lead
again. A follower that then caught up from it was ready, lacked an acknowledged exemption and 140,000 devices, and in a cell curtailed 8 of 8 exempt
devices.

## Cause

Ratis keeps every segment that ends after an installed snapshot, without comparing the term at the snapshot's index. The next append truncates only
what follows that index.

## Fix

`FollowerLog` truncates the log from the snapshot's index before the last chunk, so that Ratis discards the rest. It cannot truncate more: earlier
entries may be acknowledged, and the snapshot is not yet durable. If the log contains the snapshot's last entry, the chunks are acknowledged and not
installed, since later entries may count in a quorum. At each start, `StoredLog` deletes segments that do not lead to the snapshot. It keeps entries
that a leader appended after the installation, which 0.2.0 could leave behind stale ones.

A replica that has already applied such entries stays wrong. Only erasing its disk repairs it.

## Cost

A start reads up to two segments twice. Not measured.

## Tests

`FollowerLogTest`: `discardsUncommittedEntriesUnderReceivedSnapshot`, `keepsEntriesThatFollowSnapshotAtStart`,
`keepsMatchingLogThatIsLongerThanReceivedSnapshot`.
