# Backup and restore

## Problem

Copying state back is easy. The difficulty is that the world remembers numbers which the copy has not issued yet:

| Who remembers | What | If it is issued again |
|---|---|---|
| Devices | `(epoch, index)` | Two commands share a number, or the device ignores a cancel as old |
| Regions | The center's change sequence, epochs, event revisions | The region answers success and ignores the change, an exemption included |
| The center | Regional result versions | It ignores a new version, or lists one that does not descend from the last |

The copy is also wrong about exemptions and about who owns a device.

## Taking the backup

| Option | Verdict |
|---|---|
| Copy a stopped node's directory | Rejected. With three voters it gives up the fault tolerance for the length of the copy, and the result starts as an ordinary node, with its old epoch. |
| A logical export through the API | Rejected. A second format for every table, which would lag behind the first. |
| Each state machine's own snapshot, taken online (chosen) | Whatever survives compaction is in it by construction. A node forces a snapshot after a read barrier, hard-links it, and streams it. |

There is no consistent cut across logs. An order replaces it: center, then readings, then control. Readings and results name
device indexes and rounds, so the control snapshot has to be the later one. In the other order, a device enrolled between
the two would leave readings under an index that the restored cell gives to another device.

## A cell

The restore runs offline and writes new Raft groups. It erases the cell's identifier and epoch, so the existing rule, that a
new identifier gets a new epoch and dispatches nothing before `FinishRebuild`, does the fencing. Three first ideas were wrong:

- **Choosing the new identifier during the restore.** Installing the same bundles twice would then start two cells with one
  identifier, and the center would give both one epoch. The cell draws it at first contact, as an empty one does.
- **Releasing every device under the new epoch,** which `SetEpoch{is_rebuild}` did. A device that moved away after the backup
  would get a number above its real owner's, and ignore that owner's cancels. A device is now renumbered only when the center
  names it, and the rest are disowned at the end. The shadow's epoch is the mark, so no new table was needed.
- **Resuming running events.** The lost rounds commanded devices that the backup counts as controls, so the result would be
  wrong without any sign. They are cancelled as of the backup, through the local audit log, where operators see it.

The rebuild also has to send removals of exemptions, which an empty cell never needed.

For a result whose newer versions are lost, we considered continuing the chain after the center's version. That would
restate a complete result from fewer readings. The cell instead learns the listed version numbers and never publishes such
an event again. The price is that the result stays at its stage, without rows.

## The center

| Option | Verdict |
|---|---|
| Jump the counters only | Later changes take effect, but the center has forgotten exemptions that regions hold, and the next cell rebuild would drop them. |
| Make the backup authoritative, and rebuild every cell | Throws away acknowledged exemptions that still exist, and stops running events. |
| A recovery protocol after the start | New RPCs, and a state in which every request must be refused. |
| Merge offline, before the first start (chosen) | The command reads each surviving cell's snapshot through the backup route. The merge is a pure function, and a running center has no new state. |

An acknowledged change is in effect in its region, so the cells hold all of them. For ownership, the cell that held a device
at the highest epoch wins, because each adoption's epoch is drawn after the release. The price is that every region must be
reachable or be restored too.

## Everything

Only the devices know the last epoch. Adding a constant fails when one backup is restored twice. Asking devices fails for
those that are offline. The counters therefore jump to the time in milliseconds, which assumes fewer than 1,000 draws a second
and a correct clock on one machine; the command refuses a clock behind the backup. An epoch then takes 6 bytes on the wire
instead of 1. Nobody in the system knows the later exemptions, so the rebuild asks the operator to state that they are entered.

## What the tests found

`RestoreTest` changes the registry at random, and twice loses a random set of sites, restoring them from one backup. Its first
run found a device without an owner. The likely history: it moved from A to B, A was restored and disowned it, and then the
center and B were lost. The backup named A, and no cell claimed it. The merge now sends a surviving cell every device that the
directory assigns to it and it lacks. After that, 20,000 histories passed; the suite runs 300.

Reading that failure showed another case, which the test cannot reach: a device known only to a lost cell is imported again
into a surviving region, whose epoch is lower than the one it holds. Every cell now gets a new epoch after a center's restore.

## A drill on separate machines

Nine nodes (a center and two regions, three voters each) ran on six 2-core virtual machines, with 6,000 devices from
`fleet run` on a seventh. One backup was taken during an event. Then the event was raised, 52 devices were moved, and 722 were
exempted, later 1,500 more. The same backup was restored three times, once each. Times include the start of the command's JVM.

| Lost | `backup restore` | Afterwards |
|---|---|---|
| One region | 2.9 s | Epoch 1 became 4. All 2,901 devices had applied a release 3.6 s after `region rebuild` began. An export of an earlier result passed `results audit`. |
| The center | 3.9 s | It listed both later exemptions, the move and a later event. An amend and a cancel took effect. |
| Everything | 3.3 s | Events were refused until the rebuild. The exemptions, entered again, were pending until then. All 6,000 devices came back, the moved ones too. |

The fleet's history had 132,938 rows. No sequence number had two contents, nothing was sent to a region's devices between its
loss and its rebuild (73 s and 111 s), and none of the 2,222 exempted devices was sent a curtailment after its acknowledgement,
while events commanded 1,759 and 2,983 others. `history check` agreed for P1 to P6; `fleet run` records no operator requests, so
we wrote those records from the log of the commands.

With 200,000 devices and no readings, on a busy shared machine, a backup took 9.6 s and 14 MB, restoring the center and one
region 7.9 s, and the rebuild 7.2 s. Nothing larger has been measured, nor a backup with days of readings.

## Result versions and audit sequences

The first restore continued both from the backup. "Version 2" could then name two totals, one of them already settled or sent as
an OpenADR report, whose name holds the number. Only a hash kept outside revealed it.

| Option | Verdict |
|---|---|
| Ship both logs to the regions | Keeps the content, but not when every site is lost, and a publication would wait for a region. |
| Bound the lost numbers by the sum of the regional versions | Small numbers, but unknown when a region is lost too. |
| A restore count in the high digits | Repeats when one backup is restored twice. |
| Continue from the clock, as epochs do (chosen) | Needs nothing that was lost. The price is a nine-digit version for the events from before the restore. |

Versions continue from the seconds since 2020, and audit sequences from the milliseconds since 1970. Six readers had used a
version as an index into the list, and the audit log's cursor was a position; they now search by number. The hash chain, not
the numbering, shows a removed version.

## Encryption

A backup holds every home's readings and the reasons for exemptions, which can be medical, and is the file most likely to
leave the cluster. It was plain ZIP. Java's `CipherInputStream` with GCM holds a whole archive in memory before it releases a
byte, so archives use Tink's segmented encryption. The secret stays off the nodes. Checksums are of the ciphertext, so
`backup verify` needs no secret.

## Not solved

- The center's own result versions and audit records after the backup are gone. An event that no surviving site knows can be
  created again under its identifier, and then starts at version 1.
- Backups are full copies. Segments are immutable, so an incremental backup is possible, but the API does not offer it.
- Nothing detects a whole site that was started from old disks.
