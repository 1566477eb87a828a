# Design review of cae91416

From reading only: nothing was built or timed. Groups are model-labelled from titles, and savings and path counts are estimates.

Of these proposals, 0.4.0 takes the cluster version, the split of `core` and replacements B, D and E. It does not take the bridge release, or the deletion of `migration`, `results statement` or `payment reconcile`.

## Order of work, by value for effort

1. Tag cae91416, record its fixtures, and give each release its own version.
2. Add the cluster version (section 2), **before changing any entry**.
3. Split `core` in one commit of moves.
4. Replacements A and B, and the two deletions.
5. Redesign the command path.
6. Replacements C to E, the manual, and CI.

## 1. What breeds the bugs

| Mechanism | Entries (since 44df8a5a) | Known issues |
|---|---|---|
| Restore, rollback, archive | 96 (47) | 18 |
| Amends, approvals, OpenADR translation | 85 (44) | 4 |
| Attributing shed to homes; moves | 84 (46) | 11 |
| Vendor groups, chargers | 49 (48) | 13 |
| Controller, feeder limits | 40 (21) | 13 |
| Overload, unbounded apply | 31 (14) | 12 |
| Raft | 29 (5) | 1 |
| Guessing a CSV file's meaning | 28 (9) | 3 |
| Meter revisions | 26 (22) | 7 |
| Upgrades | 12 (7) | Under their subjects |
| Console, tests, access, other | 108 (31) | 18 |
| **All** | **588 (294)** | **100** |

The common cause: **a fact is not stored, so several readers infer it from history**, and each fix adds a case. Since 44df8a5a, production sources gained 29,761 lines and lost 5,561.

| | Replace | With | Lines affected; rows closed |
|---|---|---|---|
| A | An amend is a patch of 15 fields, interpreted in `EventAmendment`, `AmendedShares`, `ApprovalTable` and `OpenAdrTable` during apply | The proposer computes the whole next `EventRecord`; apply compares revisions and stores it. Preview and approval use that record. Cancels stay unconditional | 3,000; 1–2, and most future version branches |
| B | Group membership is inferred (`AmbiguousGroups`, `FormerGroups`, `EarlierConnectors`) | A table of members by connector and group. A change suspends the group until an import confirms its list. Migration suspends ambiguous groups | 300; 3, one endangering exempt homes |
| C | Two restore sources (`ArchiveOrder`, `SourceSelector`), and a merge of the cells' state (`EventRecovery`, `DecisionCopies`) | Backups in the archive's format. Deliveries carry the center's unarchived entries, which a restore replays. Prototype this during an import first | 2,000; about 6. Most other rows are inherent loss |
| D | Revisions are merged on parsing (`ShortValueSummer`), comparing (`PremisesComparison`) and reading (`RegisterValues`) | Store source rows unchanged. One resolver serves dry runs, reports and results | 2,300; 4 |
| E | `PageVerifier`, `HomeMeasurements`, `ResourceMembers` and `EventSettler` each attribute shed | One signed record per device, home, program and interval range; consumers only sum | 1,100; about 4 |

| Costs more than it is worth | Action |
|---|---|
| `results statement`: 770 lines, a second ledger kept in users' files | **Delete**; export from `PaymentLedger` |
| The second reading of quoted rows in medical lists | **Delete**; refuse ambiguous rows by line number |
| `payment reconcile`: 460 lines that infer payments from sums | Import `--lines` exports |
| Return limits: 2,200 lines, 6 rows, homes curtailed for 7.9 hours | Cap the window; add no features before feeder feedback exists |

## 2. Changing a state machine safely

| Obstacle | Where |
|---|---|
| A binary writes only its newest version | `StoredFormat`, `RegionStateMachine.createEntry`, `CenterReplica:185` |
| A majority commits the checkpoint automatically, which stops the minority | `CheckpointProposer` |
| RPC package names contain the format version | Four `.v6` services, `ServiceVersionTest` |
| About 60 `isVersion5` branches in 29 files, 32 at the center | `core` |
| The readings snapshot lacks the log's version | `ReadingsMigration` |
| Manifests and `cluster.yaml` reject unknown fields | `Mappers.JSON` |
| **Voters share result pages if their release strings match, and four releases are all `0.2.0`** | `PageSharing.describeInputs`. Mixed voters could compute one signed result with different code |

### The mechanism

As with Kafka's `metadata.version` and etcd's cluster version:

1. A binary supports versions N−1 and N, and **writes the version in its log**. That governs entries, snapshots, archive objects, manifests, RPC fields and `ShadowCursor`'s derivation, on which P2 depends.
2. `ReplicaStatus`, `RegionStatus` and the connector link report the supported range. Absent means 6. The `.v6` names stay for good.
3. `cluster upgrade finalize` requires N from **every** member, including non-voters and connectors, and a trial conversion. It commits `SetVersion` in the regions, then the center. A cut-off region postpones it. Messages between sites use the lower version.
4. `SetVersion` converts bounded state and forces a snapshot, also in the archive. Large conversions are later batches. Apply rejects an entry of the previous version with a retryable result; today it is skipped with an empty one.
5. **The way back** before finalizing is a rolling restart on the old binary. Afterwards it is the backup. Build no lossy downgrade.
6. A changed rule is a new entry type with its own applier, deleted one release later. The center logs outcomes (A). Regions keep compact rounds: 1 kB against 3.5 MB.

### A rolling upgrade from cae91416 is feasible

The next release must reproduce version 6 exactly until finalization, so **the old and new command paths coexist for one release**. It must still report `prepared_checkpoint`: a restarted old voter can wait for a majority with the same bytes. Fixes to version 6's apply take effect only after finalization. Test both binaries in one site under load, forward and back, and compare state digests. Earlier releases still need their whole-site restart.

### What can be deleted

Use cae91416 as a **bridge release**: package its jars with the distribution, as TigerBeetle bundles earlier binaries. The launcher runs it while a node's snapshot is below version 6, and for old backups and archives. It must run as a cluster, since one disk cannot tell which entries are committed. CI builds it from the tag, and opens all six releases' fixtures through it.

| Code | Verdict |
|---|---|
| `migration`'s frozen copy and conversions: about 13,000 lines, plus 1,800 of messages | Deleted, **only with the bridge** |
| `isVersion5` branches, `Version5RecordSaver`, `Version5ConcurrentTargets` | The same |
| Version 6's appliers | Deleted one release later, which needs another bridge |
| `SavedRecords`, `ReportedCredit`, `ControlGroupVersion1`, old `RowCodec` columns, `ValueStatus` | Stay: evidence lasts 7 years |
| Old readings entries (two branches), `ProvisionalOwnership`, old firmware's rules | Stay: no checkpoint ends them |

Bridges enlarge the distribution and freeze their conversion bugs. If that is unacceptable, nothing above can go. Never make a second frozen copy, which would be about 23,000 lines.

## 3. Data flow and layout

| | Event to socket | Reading to payment |
|---|---|---|
| Path | `EventService`, `EventQuoter`, `CenterState`, `EventDeliverer`, `ControlLog`, `RoundPlanner`, `RoundCompactor`, `RoundConfirmer`, `RoundApplier`, `PushScheduler`, `CoapShard` | `CoapShard`, `UploadBatcher`, three sinks, `UploadQueue`, `ReadingsStateMachine`, `Segment`, `PageVerifier`, `RowCodec`, `EventRows`, `HomeMeasurements`, `PaymentLedger` |
| Classes | About 30 | About 35 |
| Hops | 3 RPCs, 3 commits and 2 barriers in series | A barrier, a relay, at least 5 commits |
| Representations | 10, three of one round | About 10; 8 copies before storage |
| Back and forth | The planner lists devices, the compactor fits boundaries, the expander lists them again | The verifier packs homes into text columns, which payments parse and divide again |

At 5M devices the journal has planning at 27–31 ms, compaction at 52–85 and expansion at 61–74. Plan boundaries directly, and commit the event with its first round. The shared `Shadow` and the push queues of slots are excellent; keep them. Readings' copies do not matter.

`core` is five things, and nothing marks which code replay depends on:

| Module | From | Lines |
|---|---|---|
| `registry` | `device`, `store`, `format`, `time`, messages | 4,500 |
| `region-state`, `center-state`: versioned | `region`, `selection`; `center` | 10,900; 8,600 |
| `dispatch`: free to change | `dispatch`, `plan`, `forecast`, `observation` | 13,600 |
| `settlement` | `readings`, `premises`, `verification`, `results`, `payments` | 13,900 |

Move `RegionShares`, `LostResults`, `EventWindow`, `Strata` and `ResultVersionChains` below their users: **apply calls `dispatch.RegionShares`, so tuning it changes replay**. In the same commit, split `center.service` (66 files) by feature, and move the file parsers (4,300 lines) out of `client`.

## 4. Libraries, duplicates, dead code

- Outside `migration`, duplication is negligible.
- Replace Java serialization in `RemotePages` (14 files) with Protocol Buffers, and `JsonSchemas` with a schema generator.
- Keep the CoAP and OSCORE codecs, and Ratis, whose bugs have subsided. Pin it: 17 files import its internals, and two use reflection.
- Unused: `needsSyncReply`, `deleteMarker`, `hasPendingAttempt`, `hasReportedNoCurtailment`.
- The production CLI includes `simulator`, `bench` and `broker`: 34,600 lines. Ship them separately.

## 5. Names, comments and docs

Of 10,913 methods, 32 have one word. All 150 sampled start with a verb or a conventional prefix. No identifier has `patience`, `folder`, `wanted` or `eventually`. Nouns are weaker: 7 of 100 sampled classes are vague, such as `PagePass`, `FileRun` and `DatedFields`. `Held` means both awaiting approval and buffered.

Kafka's comments name fields and states; these substitute pronouns. The manual has 103 journal links and 22 commit hashes. Move that history to the changelog.

| Where | Before | After |
|---|---|---|
| `GatedEntries` | "entries that nobody may learn of before they are archived" | `ArchiveRequiredEntries`: "Entries that must be archived before acknowledgement or delivery." |
| `ForeignKeys` | The name suggests a database | `MovedDeviceKeyDeriver` |
| `RoundApplier` | "That is no renewal, because it shortens some leases" | "Changing `lease_stagger_millis` shortens leases, so push it as a new command." |
| `events.md` | "such an end or first step is the one nearest to the event" | "In an amend, a time without a date uses the date nearest the event." |
| `backup.md` | "Later events and seasons explain nothing." | "Amounts after `--billed-to` are not matched against lost exports." |
| `vendor-clouds.md` | "import it with each other connector and no group, and then as before" | "Import the device once per other connector with an empty `vendor_group`. Then import its original row." |

## 6. Tests

The repository records no test durations; publish them first.

| Problem | Tests | Action |
|---|---|---|
| Probably slowest | 49 of `cli`'s 86 classes use clusters, on one JVM per 8 cores. `SimulationTest` runs 100 seeds serially | Share clusters; shard seeds |
| Slow and flaky after changes | `InjectedBugTest` searches 1,000 seeds; `NO_RESTART_RULE` uses seed 799 | Script each fault |
| Depends on seed or load | `ClosedLoopTest`, `ReadingsStallTest`, `SharedPagesTest` | Bound several seeds; isolate the last |
| Weak | `ReleasedHistoryTest` omits readings and payments. 45 known issues name no test | Extend the fixtures |
| Not in CI | `check-upgrade.sh`, `fault-tests/`, live black-box runs | Add a short upgrade run with mixed versions |
