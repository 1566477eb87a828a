# A continuous archive

## The problem

A site that lost its disks went back to a daily backup. In a test, 132.8 of an event's 243.0 kWh could then be paid to no home. The
restore of the center reconstructed the lost log from the regions' state in about 15 order-dependent passes. Of the 290 bugs in this
journal, 42 came from restores and rebuilds, 25 of them with a wrong payment or lost data (model-labelled).

## Invariants

1. **The archive of a log is a prefix of its committed history.** It is a sequence of numbered records, each created only if its
   number is free. A node appends only after it has found the last record's last entry in its own log.
2. **Nobody learns of an import, move, program, token, epoch or result before it is archived.** A restored site thus lacks none that
   another site or a client knows, and nothing has to reconstruct one.
3. **Nothing else waits for the archive.** What a center has delivered without it is an event, of which the newest revision wins, or
   an element of a set that only grows. Both merge in any order.
4. **A restore takes the next record number, in a higher generation.** The earlier nodes can then archive nothing, and so, by 2,
   acknowledge nothing that the restored site lacks.
5. **The archived readings log refers only to archived control entries.**

`model/archive.pml` checks 1, 2 and 4 in 188,585 states, and finds each of five injected bugs.

## Options

These were decided by reasoning. Only the chosen one of each was built.

| Question | Chosen | Rejected |
|---|---|---|
| Source of the entries | A 32 MiB buffer on every voter, and a snapshot after an overflow | Ratis's segments: an outage would have to stop their deletion, and fill the disk |
| Who writes | Any voter, with a conditional write | Only the leader: a follower that answers a request would need an RPC, and a deposed leader a fence anyway |
| Detecting a rollback | The fingerprint of the archive's last entry, kept in local snapshots for 50,000 entries | The index: a site regains it in seconds. The term: a rolled-back site reuses it. A marker entry per leader: a new kind of entry in three logs |
| A log's generation | The upper 32 bits of its Raft term | A field in three state machines |
| Effect of a conflict | No more archiving, and the center stops using the cell | Halting: a fault of the archive could then stop an emergency |
| A restored cell's registry | The rebuild's full transfer from the center, which an empty cell and a time reset need anyway | Keeping outbox items until the cell has archived them: every exemption would need a second confirmation |
| Refusals | The archive or, after 150 ms without it, a copy in any cell | The archive alone: an outage and then the loss of the center would let a refused request succeed, which the earlier recovery records prevented |

## Measurements

`docs/tasks/backup.md` has the restores of 500,000 devices. With SeaweedFS 4.18 on the loopback address, one voter per site and no connected
device, ten requests of each kind took these milliseconds (median and maximum). It was one run, on a machine with a load of about 90 on 32 cores.

| S3 server | Emergency | Cancel | Exemption |
|---|---|---|---|
| Running | 75, 105 | 426, 442 | 400, 429 |
| Stopped with SIGSTOP | 51, 67 | 369, 441 | 400, 408 |
| Running again | 53, 60 | 353, 407 | 402, 405 |

`fault-tests/archive_faults.py` passed at 17e43e52, with three voters per site, at a load of about 180. Medians of nine requests, in milliseconds:

| Archive | No fault | Slow | Full | Corrupt | Unreachable |
|---|---|---|---|---|---|
| Emergency | 150 | 185 | 174 | 141 | 116 |
| Cancel | 486 | 513 | 502 | 442 | 441 |

### Restores

`DEVICE_COUNT=500000 fault-tests/site_loss.py` with the build of 1eeb3226, a `file:` archive and 288 readings of history per device, on a shared 32-core machine. The load was mostly 200 to 400.

| Lost | Readings lost, s | Until devices confirm a new event, s: first run; second |
|---|---|---|
| The region | 0.3 | 174; 173 |
| The center | | 26; 26 |
| Both | 0.3 | 86; 140 |

The scheduled event ran in both runs, and the second run's statements were byte-identical. The first run's were not: the region had published version 2 of the result after the script had read its reference,
17 s before the loss, and every restore returned that version. The script now reads the statement that is current at the loss. We did not find what requested version 2; no scheduled one was due.

Two earlier runs failed in their set-up. The fleet's default history was 8,640 readings per device at the test's interval of 10 s, and its heap was too small for the outage.

## What remains of the merge

`CenterRecovery` takes unions, `EventRecovery` the newest revisions, and `DecisionCopies` replaces the recovery records for outages of the
archive. Epochs and outbox sequences still jump to the clock, because a backup needs that. `LostResults` still reads what an earlier
release's restore has stored; deleting it would let a restatement credit an interval twice.

## Wrong guesses

- `cluster init --hosts` first refused to run without a location, and only loopback hosts counted as local. That stopped every scenario
  with proxied links or network namespaces. What matters is whether nodes share a directory, so now `cluster bundle` refuses.
- `backup restore` and `region init-cell` first refused while the archive had history, which broke existing runbooks for no gain. The
  first now uses the archive, and the second leaves the earlier objects in place.
- A list of entry kinds first decided what is gated. The confirmation of an adoption is not on it, but adds outbox items, which were sent
  unarchived; the center's restore then refused. Three property tests of `core` found it, and 100 seeds of the simulation had not.
  Now any entry that adds such an item is gated.
- A test expected a scheduled event to survive a rollback and its restore. The center closes a rolled-back cell's shares before that.

## Tests that were replaced or removed

| Earlier | Now |
|---|---|
| Core tests that restore the center from an arbitrary backup | The same tests, on an archive that ends at the last gated entry |
| `RecoveryRecordsTest` | `DecisionCopiesTest`. Its two tests of a double loss now require the operator's confirmation. Two tests of the records' size and count are gone |
| Expected failures: a refusal while all regions are cut off; an unmerged regional exemption; a rollback that the center cannot see | `ArchiveEndToEndTest` |
| `UnreachedPeriodTest`, `CenterContactTest`, one test each of `SiteLossTest` and `ResultVersionsTest`, and two of `BackupWriterTest`, on backups of disk copies | `ArchiveEndToEndTest` and `ArchiverTest`: a disk copy conflicts with the archive |
| Two tests of `BackupWriterTest` on the five passes | None. A backup can lack readings in transit; the archive cannot |
| `BackupEndToEndTest` required lost results | It requires the same hashes, and tomorrow's event |
| The simulation let a restored site lose every version and earlier reading | No version, and no reading that was acknowledged before the first unarchived entry |
| The reverts `coverage-after-center-restore` and `removal-after-rebuild-and-restore` | None: the passes that they broke are deleted |
| Six core tests expected a lost import, a lost removal, a skipped version number, no tombstone, an unconfirmed cancel of a lost region's shares, or the action `restore_backup` | They expect what the archive keeps, and the operator's choice at the rebuild |
