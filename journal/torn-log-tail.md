# A torn last log entry

## Problem

Ratis preallocates a segment with zeros, and tolerates a partly written entry only if the file ends inside it. With preallocation it never does, so the
first page of an unacknowledged entry reads as a checksum failure. The node exited. With three voters the restart rule then kept the other two waiting, and
an ordinary power loss took the region down until an operator erased that disk. 580 injected faults had not shown it, because their power loss
drops all unsynced pages of a file together.

## Options

| Option | Torn write | Flipped bit in an acknowledged entry |
|---|---|---|
| As shipped, `CorruptionPolicy.EXCEPTION` | The node exits | The node exits |
| `WARN_AND_RETURN` | Recovers | Truncates any segment, closed ones too. That leaves a gap, or on a sole voter silently drops every later entry |
| Erase the directory and catch up | Recovers on one node. A power loss can tear all voters at once, and the group is then lost | Recovers |
| Discard the last record only | Fails if a later sector of the same write persisted, since an intact record then follows | Silent loss on a sole voter |
| **Discard from a record that has an unwritten sector** | Recovers on any number of nodes | The node exits |

We chose the last. In a group of several voters, a last record with any damage is discarded too, since some disks leave garbage in the sector
that they were writing. That is at worst a rollback of one entry, which every start assumes anyway.

A flipped bit in a length prefix can make a record extend into the preallocated zeros, and it then looks torn. So the search for an unwritten sector
stops at the next intact record. `TornTailTest` tries every subset of the sectors of a three-entry write, and a changed byte at every offset of an earlier record.

What remains: on a sole voter, a zeroed sector inside acknowledged entries of the open segment cannot be told from a torn write. A single disk cannot
protect against its own failure.

The repair runs in the state machine's `initialize`, the only point at which Ratis holds the directory's lock and has not read the log. Before that, a
second process started by mistake could truncate the write in progress of a running node.
