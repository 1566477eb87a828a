# Journal

Each entry records a design decision or a run: the problem, the options with their numbers, and what failed. An entry describes the code at its time;
[docs/](../docs) describes the present. Release 0.1.0 is commit 36f9b54, and 0.2.0 is f594c82f.

## Audits and runs at scale

- [What the correctness fixes after 0.2.0 cost](cost-of-the-fixes.md)
- [Worst cases on separate machines](worst-cases.md)
- [One node per machine](separate-machines.md)
- [Fault audit with five voters and corrupt disks](five-voter-audit.md)
- [Fault audit at 5M devices](final-audit.md)
- [Fault audit on separate machines](fault-audit.md)
- [Design review](design-review.md)
- [The baseline](baseline.md)
- [Comparing with MQTT brokers](peer-comparison.md)
- [Earlier measurements](earlier-measurements.md)

## Selection and control

- [Selecting devices without a sort or a scan](dispatch-selection.md)
- [A round's entry that does not grow with the region](constant-size-rounds.md)
- [Capacity that an event could not reach](stranded-capacity.md)
- [A pass that is linear in the events](many-events.md)
- [From the operator's request to the first push](control-path.md)
- [What the controller feeds back on](dispatch-feedback.md)
- [Controlling appliances that respond late](settling-control.md)

## Commands and the registry

- [Shadow table: one shared immutable record per decision](shadow-table.md)
- [When a region acknowledges a release](acknowledgement.md)
- [Delivering from the center to the regions](center-delivery.md)
- [Fences and batches between the center and a cell](fenced-delivery.md)
- [Who knows that a device is exempt](restriction-coverage.md)
- [Imports that keep a protection](protective-imports.md)
- [Importing 5M devices](device-import.md)
- [Region time](region-clock.md)

## Device protocol

- [CoAP or MQTT as the main transport](device-transports.md)
- [Device wire protocol and session handshake](device-wire-protocol.md)
- [Sessions, keepalives and metering in the agent](device-sessions.md)
- [Timeouts and retries on the device](device-retries.md)
- [Fewer datagrams from an idle device](idle-traffic.md)
- [A release that needs no session](release-token.md)
- [Coverage-guided fuzzing of the device protocol](protocol-fuzzing.md)

## Gateway

- [Gateway roofline](gateway-roofline.md)
- [Gateway threads, and the first profiles](gateway-profiling.md)
- [The datagram path](datagram-path.md)
- [Which node pushes, and when](gateway-push.md)
- [Gateway: when to refuse a device, and from which address to answer](gateway-refusals-and-addresses.md)
- [Partitioned observations](partitioned-observations.md)
- [One overload policy](overload-policy.md)
- [Retries that sustain an overload](retry-collapse.md)
- [Commands during a reconnect storm](reconnect-storm-commands.md)
- [Draining a storm's backlog](storm-backlog.md)

## Replication and recovery

- [Making Ratis safe with old disks, retransmissions and leader changes](ratis-safeguards.md)
- [The read barrier: a quorum read, not a no-op entry](read-barrier.md)
- [How soon a cell replaces a silent leader](failover-time.md)
- [A torn last log entry](torn-log-tail.md)
- [Three faults of a voter that awaits a snapshot](snapshot-transfer.md)
- [Where a restarting cell's time goes](cell-restart.md)
- [A node that serves 5 s after its start](start-time.md)
- [Detecting a site that starts from old disks](site-rollback.md)
- [Backup and restore](backup-and-restore.md)
- [Upgrading a running cluster](upgrade.md)

## Readings and results

- [The reading store: sorted segment files, not RocksDB](reading-store.md)
- [Readings of moved devices, and chunks that cannot be stored](moved-readings.md)
- [Meter files](meter-files.md)
- [Faulty meters](faulty-meters.md)
- [The default verification method](default-verification-method.md)
- [Control groups that are small or have no history](small-control-groups.md)
- [A control group for every home, and an interval that holds for two controls](placebo-intervals.md)
- [Why short events verified wrong](short-event-bias.md)
- [Windows, shared intervals and one counterfactual](shared-intervals.md)
- [What a result version stores](result-storage.md)
- [Results of hundreds of feeder events](small-results.md)
- [Results after a rebuild or restore, and views](results-after-a-loss.md)

## Operator interfaces

- [Tokens, routes and errors of the operator API](operator-api.md)
- [Least privilege](least-privilege.md)
- [Keeping capacity for an emergency](overload.md)
- [Status in 50 ms](status-latency.md)
- [OpenADR: one log entry for the document and its dispatch](openadr.md)
- [A console that does not report more than it knows](web-console.md)
- [Keeping the console's statements true](console-state.md)
- [Installing and changing a running cluster](deployment.md)
- [Rotating secrets](secret-rotation.md)

## The process

- [Calls between nodes](node-rpc.md)
- [One runner for background tasks](background-tasks.md)
- [A heap that follows the live data](heap-size.md)
- [What Raft, RPC and periodic tasks cost an idle node](idle-control-cost.md)
- [Sessions, collector, batching and keepalive on real processes](runtime-trade-offs.md)
- [Fifteen JVMs and a simulator on one machine](shared-machine.md)
- [Shortening a burst of 1.4M commands on one machine](burst-on-one-machine.md)

## Simulator and checkers

- [Running millions of agents in one process](simulator-event-loops.md)
- [The simulator's CPU per datagram, and the set-up of a run](simulator-cost.md)
- [A simulator that hides less](simulator-strictness.md)
- [Appliance models, and what "no comfort limit is crossed" can mean](appliance-comfort.md)
- [Late appliances and imperfect meters in the simulator](field-appliances.md)
- [Injecting server faults from outside, without root](fault-injection.md)
- [What the history records, and how truth is summed](history-and-truth.md)
- [History checker](history-checker.md)
- [A deterministic simulation of the whole system](deterministic-simulation.md)
- [Simulating every operator operation](simulated-operations.md)
- [Faults that the deterministic simulation found](simulation-findings.md)
- [Spin models small enough for every test run](model-checking.md)

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and cost, and its test.

- ["No event running" while devices were curtailed](bug-no-event-running-during-regional-ramp.md)
- [A backup lacked readings that were forwarded while it ran](bug-backup-omits-forwarded-readings.md)
- [A cancel of a finished event changed a later event's result](bug-late-cancel-revises-finished-event.md)
- [A cancel with a ramp dropped a pending amend](bug-ramp-cancel-drops-amend.md)
- [A cancel's ramp or a move restarted the duration limit](bug-duration-limit-restarts.md)
- [A cancelled event ran again after the loss of the center and a region](bug-cancelled-event-after-double-loss.md)
- [A cell that was known to run on old disks kept curtailing](bug-rolled-back-cell-keeps-curtailing.md)
- [A change of method after retention destroyed an event's baselines](bug-method-change-after-retention.md)
- [A change of type kept the old type's limits](bug-type-change-keeps-limits.md)
- [A changed season start erased counts, or reset none](bug-season-start-and-counts.md)
- [A correction was reported as refused, and applied](bug-correction-refused-but-applied.md)
- [A cut export looks complete](bug-truncated-export-looks-complete.md)
- [A device that left an exempt home under 0.1.0 lost its exemption at a rebuild](bug-former-home-member-after-upgrade.md)
- [A device that was enrolled elsewhere during its removal was never redirected](bug-reenrollment-during-removal.md)
- [A failed write of the term was neither logged nor fatal](bug-failed-term-write.md)
- [A far-future end refused a medical list](bug-far-future-exemption-end.md)
- [A feeder's event curtailed other feeders](bug-openadr-hidden-target-widens-scope.md)
- [A follower voted during an append, and still acknowledged it](bug-vote-during-append.md)
- [A former region kept a device's old meter range](bug-former-region-meter-range.md)
- [A former sole voter elected itself on an empty or old disk](bug-former-sole-voter-elects-itself.md)
- [A lagging node stored readings of moved devices and revoked keys](bug-lagging-node-stores-readings.md)
- [A late amend revived an event after its hard end](bug-late-amend-revives-event.md)
- [A leader took no snapshot while a follower was down](bug-down-follower-blocks-snapshots.md)
- [A leader without a valid clock or observations kept the leadership](bug-leader-without-clock.md)
- [A long cancel ramp ended with the leases](bug-cancel-ramp-cut-by-lease.md)
- [A medical list was added twice after a restore of the center](bug-medical-list-duplicated-after-restore.md)
- [A moved device gives up its region's nodes](bug-moved-device-gives-up-its-nodes.md)
- [A new priority cut the shed under a program's rest](bug-openadr-replacement-starts-rest.md)
- [A node that was interrupted while it caught up never finished, or exited](bug-interrupted-catch-up.md)
- [A paused node committed an import a second time](bug-paused-node-repeats-import.md)
- [A polled event with a reused identifier was dropped silently](bug-openadr-reused-identifier.md)
- [A polled server's cancel was not followed](bug-openadr-polled-cancel-missed.md)
- [A quoted separator in a CSV header shifted the columns](bug-quoted-csv-header.md)
- [A refused snapshot chunk restored a deposed leader's membership](bug-membership-from-refused-chunk.md)
- [A region whose homes were offline kept its share, without a shortfall](bug-offline-region-keeps-share.md)
- [A regional cancel of a replaced event answered 422, although it took effect](bug-regional-cancel-of-replaced-event.md)
- [A replacement during a partition shed 150% of the target](bug-openadr-replacement-doubles-share.md)
- [A replacement restarted `open_ended_duration`](bug-openadr-open-ended-bound-restarts.md)
- [A replayed change of method undid a later one](bug-method-change-replay.md)
- [A restore erased the shed of a device that had left and returned](bug-restore-erases-earlier-stay.md)
- [A restore hid the lost shed of an amended event](bug-lost-period-ignores-amend.md)
- [A restore of the center reverted the amends of past events](bug-restore-reverts-past-events.md)
- [A restored center changed an acknowledged target](bug-restored-center-changes-target.md)
- [A restored center listed an exemption that its region lacked](bug-restored-center-lists-removed-exemption.md)
- [A restored or empty cell accepts revoked tokens](bug-restored-cell-accepts-revoked-tokens.md)
- [A result request waited minutes for a failed region, and then reported success](bug-result-request-hides-failed-region.md)
- [A revoked or expired token finishes a request that it had begun](bug-revoked-token-finishes-open-request.md)
- [A revoked token acts through a node that missed the revocation](bug-revoked-token-on-lagging-node.md)
- [A rotation after a restore issued a revoked key](bug-rotation-reissues-revoked-key.md)
- [A scheduled event stopped a running event's shed](bug-scheduled-event-stops-running-shed.md)
- [A second event on one day took its adjustment from the first one's curtailment](bug-adjustment-from-curtailed-intervals.md)
- [A second restore of the center dropped undelivered exemptions](bug-second-restore-drops-exemptions.md)
- [A slow disk on the leader alone stopped its site](bug-slow-leader-disk.md)
- [A small event took a new device every 20 seconds](bug-small-event-cycles-devices.md)
- [A sole voter discarded acknowledged entries behind a zeroed sector](bug-zeroed-sector-on-sole-voter.md)
- [A statement omitted an event of its period](bug-statement-omits-event.md)
- [A time reset lost a regional exemption](bug-time-reset-loses-exemption.md)
- [A title was taken for the header of a medical list](bug-title-taken-for-header.md)
- [A valid key gets the refusal that the protocol calls certain](bug-valid-key-refused-as-certain.md)
- [A viewer learns who is exempt](bug-viewer-learns-who-is-exempt.md)
- [A viewer's searches delay a cancel](bug-searches-delay-cancel.md)
- [After a healed partition, two followers could not elect a leader](bug-no-election-after-healed-partition.md)
- [After a large decrease, rounds curtailed more homes](bug-large-decrease-curtails-again.md)
- [After a restore of the center, the grid operator could not cancel a newer event](bug-openadr-cancel-after-restore.md)
- [An amend that repeated the start needed a confirmation](bug-amend-repeats-start.md)
- [An amendment of the present step to zero returned all load at once](bug-openadr-zero-skips-restore-window.md)
- [An earlier removal in a region erased an acknowledged medical list](bug-medical-list-erased-by-earlier-removal.md)
- [An election during a replacement gave two leaders](bug-election-during-membership-change.md)
- [An empty `start` curtailed at once](bug-empty-string-in-request.md)
- [An empty cell acknowledged `cancel-all`](bug-empty-cell-acknowledges-cancel.md)
- [An empty row in the hour that spring skips refused the file](bug-empty-row-in-skipped-hour.md)
- [An equal energy was flagged as a conflict](bug-equal-energy-flagged-as-conflict.md)
- [An event for a cut-off region's feeder was accepted](bug-feeder-of-cut-off-region.md)
- [An event longer than a day was a part of its own baseline](bug-long-event-in-own-baseline.md)
- [An event was refused over a field that has no effect](bug-openadr-unused-field.md)
- [An export to a full disk exited with 0](bug-export-to-full-disk.md)
- [An extension that a partition delayed past the end was acknowledged and dropped](bug-openadr-lost-extension.md)
- [An import into an exempt home was acknowledged too early](bug-import-into-exempt-home.md)
- [An import moved an event's payment to another home](bug-import-moves-payment.md)
- [An import reported a conflicting row as counted](bug-import-counts-conflicting-row.md)
- [An import waited an hour for a node that had stopped](bug-import-hangs-on-silent-node.md)
- [An offline device's shed was paid to nobody after another event took it over](bug-displaced-offline-device-unpaid.md)
- [An operator's amend outlasted the next step](bug-openadr-operator-amend-outlasts-step.md)
- [An operator's cancel did not end an OpenADR event](bug-openadr-operator-cancel-not-final.md)
- [An opt-out without a counter is ignored](bug-opt-out-without-counter-ignored.md)
- [Another event's ramp prolongs a cancelled curtailment](bug-ramp-prolongs-cancelled-curtailment.md)
- [Batteries were sent an undocumented power](bug-undocumented-battery-power.md)
- [Devices that never began were charged an event and a rest](bug-unstarted-devices-are-charged.md)
- [Devices with an inherited duration limit all ended in one second](bug-inherited-limits-end-at-once.md)
- [Each poll fetched two tokens](bug-openadr-token-per-poll.md)
- [Events that a wrong time finished stayed active, and took a later event's shed](bug-time-reset-leaves-events.md)
- [False event states and reasons in the console](bug-console-false-event-states.md)
- [False statements about exemptions, homes and results](bug-console-false-records.md)
- [Interrupted snapshot transfers left partial copies](bug-partial-snapshot-copies.md)
- [Keys, lost input and labels in the console](bug-console-keys-and-lost-input.md)
- [No cancel reached a region that only the center's leader could not reach](bug-center-leader-without-route.md)
- [Nodes that could not serve reported ready](bug-ready-without-serving.md)
- [Odd text gets a wrong status](bug-odd-text-wrong-status.md)
- [One device halts a node with two datagrams](bug-probe-before-sync-halts-node.md)
- [One flipped bit stopped another node, exhausted the heap, or blocked backups](bug-one-flipped-bit.md)
- [One large request blocked a region's deliveries](bug-large-request-blocks-delivery.md)
- [One paused or corrupt node stopped a region's backup](bug-backup-depends-on-one-node.md)
- [Open: an agent that recorded a far-future interval records no earlier one](bug-far-future-interval-stops-readings.md)
- [Other spellings of a home dropped its exemption](bug-second-spelling-of-home.md)
- [Permitted requests exhaust a center node's heap](bug-requests-exhaust-heap.md)
- [Rebalancing drained a region's share](bug-rebalancing-drains-region.md)
- [Replacements took the shed to 135-142% of its target](bug-replacements-overshoot.md)
- [Replaying another principal's idempotency key discloses secrets](bug-replay-by-another-principal.md)
- [Some medical flags of a device file were ignored](bug-medical-flag-names.md)
- [The CLI threw against a center of 0.1.0](bug-client-fails-on-earlier-center.md)
- [The agent's MQTT backoff delays a cancel](bug-mqtt-backoff-delays-cancel.md)
- [The audit log omitted devices, and requests for a regional result](bug-audit-log-omits-devices.md)
- [The audit passed exports with added rows](bug-audit-accepts-added-rows.md)
- [The capacity guard refused a postponement and a decrease](bug-openadr-guard-refuses-reduction.md)
- [The console dispatched other regions and times than it confirmed](bug-console-dispatch-differs-from-confirmation.md)
- [The console lost track of an unanswered dispatch](bug-console-loses-unanswered-request.md)
- [The deletion of an often replaced OpenADR event stopped every center node](bug-openadr-delete-exhausts-heap.md)
- [The example device never uploads a long backlog](bug-example-device-backlog-loop.md)
- [The proof of a moved device showed only one of its rows](bug-proof-of-moved-device.md)
- [The recovery from disk copies credited shed twice](bug-disk-copy-credits-twice.md)
- [The result of a long or postponed event stopped a region](bug-long-event-result-exhausts-heap.md)
- [The suffix `utc` was read as local time](bug-lowercase-utc.md)
- [The upgrade from 0.1.0 made a cell's replicas diverge](bug-upgrade-diverges-replicas.md)
- [Tomorrow's preview omitted the devices that rest today](bug-day-ahead-preview.md)
- [Uncommitted entries under an installed snapshot were replicated as committed](bug-uncommitted-entries-under-snapshot.md)
- [Vanished clients and clients without a token lock others out](bug-vanished-clients-hold-permits.md)
- [`--device-file` ignored the file's homes](bug-device-file-ignores-homes.md)
- [`backup verify` accepted a backup that lacked a log](bug-backup-verify-missing-log.md)
- [`baseline compute` used another rule than a cluster](bug-baseline-command-overpays.md)
- [`device show` contradicted the device](bug-device-show-contradicts-device.md)
- [`results diff` listed a change without a cause](bug-change-without-cause.md)
- [`token list` failed permanently after a restore](bug-token-list-after-restore.md)
