# Journal

Each entry records a design decision or a run: the problem, the options with their numbers, and what failed. An entry describes the code at its time;
[docs/](../docs) describes the present. Release 0.1.0 is commit 36f9b54, and 0.2.0 is f594c82f.

## Audits and runs at scale

- [Audit of the redesigns](audit-of-the-redesigns.md)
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

- [One plan over the whole event](event-plan.md)
- [Events have steps](event-steps.md)
- [The shed of silent devices](silent-devices.md)
- [Selecting devices without a sort or a scan](dispatch-selection.md)
- [A round's entry that does not grow with the region](constant-size-rounds.md)
- [Capacity that an event could not reach](stranded-capacity.md)
- [A pass that is linear in the events](many-events.md)
- [From the operator's request to the first push](control-path.md)
- [What the controller feeds back on](dispatch-feedback.md)
- [Controlling appliances that respond late](settling-control.md)

## Commands and the registry

- [One record of when a device may have been curtailed](curtailment-periods.md)
- [Shadow table: one shared immutable record per decision](shadow-table.md)
- [When a region acknowledges a release](acknowledgement.md)
- [Delivering from the center to the regions](center-delivery.md)
- [Fences and batches between the center and a cell](fenced-delivery.md)
- [One list of ownership periods per device](ownership-periods.md)
- [Who knows that a device is exempt](restriction-coverage.md)
- [Imports that keep a protection](protective-imports.md)
- [Importing 5M devices](device-import.md)
- [Region time](region-clock.md)

## Device protocol

- [Reaching a device that loses both of its nodes](lost-nodes.md)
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

- [Old entries are replayed only up to a checkpoint](upgrade-checkpoint.md)
- [Refilling a voter](refill.md)
- [Reaching a region that the center's leader has no route to](relay-between-center-nodes.md)
- [Which site may call which method](rpc-access.md)
- [Making Ratis safe with old disks, retransmissions and leader changes](ratis-safeguards.md)
- [The read barrier: a quorum read, not a no-op entry](read-barrier.md)
- [How soon a cell replaces a silent leader](failover-time.md)
- [A torn last log entry](torn-log-tail.md)
- [Three faults of a voter that awaits a snapshot](snapshot-transfer.md)
- [Where a restarting cell's time goes](cell-restart.md)
- [A node that serves 5 s after its start](start-time.md)
- [Detecting a site that starts from old disks](site-rollback.md)
- [Backup and restore](backup-and-restore.md)
- [A continuous archive](archive.md)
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

- [Reading files by declaration](declared-files.md)
- [False states in the console and the audit log](false-status.md)
- [The HTTP client](http-client.md)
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
- [A burst of TLS handshakes starved a cancel's connection](bug-handshake-burst-starves-cancel.md)
- [A busy region caused a final refusal](bug-busy-region-refused-as-cut-off.md)
- [A cancel of a finished event changed a later event's result](bug-late-cancel-revises-finished-event.md)
- [A cancel with a ramp dropped a pending amend](bug-ramp-cancel-drops-amend.md)
- [A cancel's hard end came from one center node's clock](bug-hard-end-from-center-clock.md)
- [A cancel's ramp or a move restarted the duration limit](bug-duration-limit-restarts.md)
- [A cancelled event ran again after the loss of the center and a region](bug-cancelled-event-after-double-loss.md)
- [A cell that started with clocks ahead ended timed exemptions](bug-unconfirmed-time-ends-exemptions.md)
- [A cell that was being rebuilt stored a moved device's earlier readings as its own](bug-rebuilding-cell-stores-moved-readings.md)
- [A cell that was known to run on old disks kept curtailing](bug-rolled-back-cell-keeps-curtailing.md)
- [A cell whose disks are all slow confirms no cancel (open)](bug-slow-cell-keeps-cancel-pending.md)
- [A cell with slow disks confirmed no cancel](bug-slow-cell-confirms-nothing.md)
- [A center node with a fast clock acknowledged `cancel-all` and cancelled nothing](bug-cancel-all-on-fast-center-clock.md)
- [A center node with a fast clock acknowledged an amendment without effect](bug-openadr-unchecked-clock.md)
- [A change of method after retention destroyed an event's baselines](bug-method-change-after-retention.md)
- [A change of type kept the old type's limits](bug-type-change-keeps-limits.md)
- [A changed season start erased counts, or reset none](bug-season-start-and-counts.md)
- [A command that arrives late can break a rest or a season's count](bug-late-command-exceeds-limit.md)
- [A copy of a sync diverted a device's pushes](bug-copied-sync-diverts-pushes.md)
- [A correction had no effect after its device had moved back](bug-correction-after-move-back.md)
- [A correction in a moved device's new region left the paid value unchanged](bug-correction-misses-former-region.md)
- [A correction was reported as refused, and applied](bug-correction-refused-but-applied.md)
- [A crash between two steps of the upgrade stopped a site's other nodes](bug-crash-during-upgrade-stops-site.md)
- [A cut export looks complete](bug-truncated-export-looks-complete.md)
- [A delayed report outranked one that was taken under a later command](bug-delayed-report-outranks-newer-state.md)
- [A device that had returned was shown as curtailed in a ramp](bug-confirmation-without-measurement.md)
- [A device that left an exempt home under 0.1.0 lost its exemption at a rebuild](bug-former-home-member-after-upgrade.md)
- [A device that missed a cancel was underpaid in the next event](bug-missed-cancel-lowers-adjustment.md)
- [A device that was enrolled elsewhere during its removal was never redirected](bug-reenrollment-during-removal.md)
- [A device that was moved twice lost its region to a stale redirect](bug-stale-redirect-after-second-move.md)
- [A device that was offline during its move stayed charged](bug-offline-move-stays-charged.md)
- [A failed write of the term was neither logged nor fatal](bug-failed-term-write.md)
- [A far-future end refused a medical list](bug-far-future-exemption-end.md)
- [A feeder's event curtailed other feeders](bug-openadr-hidden-target-widens-scope.md)
- [A follower voted during an append, and still acknowledged it](bug-vote-during-append.md)
- [A former region counted the readings of a moved device that had returned to normal](bug-former-region-counts-returned-device.md)
- [A former region kept a device's old meter range](bug-former-region-meter-range.md)
- [A former sole voter elected itself on an empty or old disk](bug-former-sole-voter-elects-itself.md)
- [A header with a digit passed for the first row under a title](bug-header-taken-for-data.md)
- [A higher priority got no device on a fully used feeder](bug-fully-used-feeder.md)
- [A key that was rotated after a restore was refused as wrong during a move](bug-rotated-key-refused-after-restore.md)
- [A lagging node accepted a revoked key](bug-revoked-key-on-lagging-node.md)
- [A lagging node stored readings of moved devices and revoked keys](bug-lagging-node-stores-readings.md)
- [A large `--device-file` was half applied](bug-device-file-half-applied.md)
- [A late amend revived an event after its hard end](bug-late-amend-revives-event.md)
- [A late postponement settled the whole pause](bug-late-postponement-settles-pause.md)
- [A leader took no snapshot while a follower was down](bug-down-follower-blocks-snapshots.md)
- [A leader with a wrong state stopped every correct replica](bug-wrong-leader-stops-its-cell.md)
- [A leader without a valid clock or observations kept the leadership](bug-leader-without-clock.md)
- [A listed event was cancelled for good after a 404](bug-openadr-listed-event-cancelled.md)
- [A long cancel ramp ended with the leases](bug-cancel-ramp-cut-by-lease.md)
- [A long forwarding backlog discarded the whole backup](bug-backup-discarded-after-forwarding.md)
- [A medical list failed at a region's URL](bug-medical-list-at-region-url.md)
- [A medical list was added twice after a restore of the center](bug-medical-list-duplicated-after-restore.md)
- [A medical list's end with dots was always read with the day first](bug-dotted-end-read-day-first.md)
- [A medical mark in the value of an ordinary column was ignored](bug-medical-mark-in-value.md)
- [A moved device gives up its region's nodes](bug-moved-device-gives-up-its-nodes.md)
- [A moved device's events could not be counted again](bug-moved-device-season-recount.md)
- [A new leader that was behind in applying stopped its site](bug-new-leader-behind-in-applying.md)
- [A new priority cut the shed under a program's rest](bug-openadr-replacement-starts-rest.md)
- [A node that was interrupted while it caught up never finished, or exited](bug-interrupted-catch-up.md)
- [A non-voter that crashed during its first catch-up exited later](bug-non-voter-stands-for-election.md)
- [A paused node committed an import a second time](bug-paused-node-repeats-import.md)
- [A paused node took a file that its client had given up](bug-paused-node-takes-abandoned-file.md)
- [A polled event with a reused identifier was dropped silently](bug-openadr-reused-identifier.md)
- [A polled server's cancel was not followed](bug-openadr-polled-cancel-missed.md)
- [A postponement used up the duration limit](bug-postponement-uses-duration-limit.md)
- [A proof's release time, a refused result request, and raw messages](bug-misleading-proof-audit-and-messages.md)
- [A quoted separator in a CSV header shifted the columns](bug-quoted-csv-header.md)
- [A raised duration limit made a new leader replace devices early](bug-raised-limit-rotates-early.md)
- [A readings file with two energy columns lost rows](bug-second-energy-column-ignored.md)
- [A rebuilt cell did not know when it had owned a device](bug-rebuilt-cell-forgets-moves.md)
- [A rebuilt cell redirected a curtailed device without releasing it](bug-rebuilt-cell-redirects-before-release.md)
- [A refused snapshot chunk restored a deposed leader's membership](bug-membership-from-refused-chunk.md)
- [A region whose homes were offline kept its share, without a shortfall](bug-offline-region-keeps-share.md)
- [A region's `cancel-all` between two runs did not stop the later ones](bug-openadr-regional-cancel-all-between-runs.md)
- [A region's list of exemptions filled its heap](bug-exemption-list-fills-heap.md)
- [A region's refusal was not final for its key](bug-regional-refusal-not-final.md)
- [A regional cancel of a replaced event answered 422, although it took effect](bug-regional-cancel-of-replaced-event.md)
- [A removed device came back under a retired device secret](bug-reenrolled-device-keeps-old-secret.md)
- [A removed node's certificate was accepted until it expired](bug-removed-node-keeps-access.md)
- [A replacement during a partition shed 150% of the target](bug-openadr-replacement-doubles-share.md)
- [A replacement restarted `open_ended_duration`](bug-openadr-open-ended-bound-restarts.md)
- [A replayed change of method undid a later one](bug-method-change-replay.md)
- [A report was posted again while the server was still storing it](bug-openadr-report-posted-twice.md)
- [A request could give a number for a named value](bug-number-accepted-for-name.md)
- [A restore erased the shed of a device that had left and returned](bug-restore-erases-earlier-stay.md)
- [A restore hid the lost shed of an amended event](bug-lost-period-ignores-amend.md)
- [A restore of the center applied a pending event change in part, or not at all](bug-restore-misapplies-pending-event-change.md)
- [A restore of the center dropped a pending cancel, and then acknowledged it](bug-restore-drops-cancel-behind-regional-cancel.md)
- [A restore of the center dropped a revocation that a cell already had](bug-restore-drops-early-revocation.md)
- [A restore of the center forgot refusals, tokens and OpenADR events](bug-restore-forgets-refusals.md)
- [A restore of the center reverted the amends of past events](bug-restore-reverts-past-events.md)
- [A restore of the center took back an amend that a lost cell had applied](bug-restore-reverts-amend-of-lost-cell.md)
- [A restore of the center with a region restarted an event that the region had cancelled](bug-joint-restore-restarts-cancelled-event.md)
- [A restored center changed an acknowledged target](bug-restored-center-changes-target.md)
- [A restored center left a period in which no region owned a device's readings](bug-period-without-owner-after-restore.md)
- [A restored center listed an exemption that its region lacked](bug-restored-center-lists-removed-exemption.md)
- [A restored center took an event from a region that had ignored its amend](bug-restore-takes-ignored-revision.md)
- [A restored log could be merged with the lost one](bug-restored-log-copied-over-old.md)
- [A restored or empty cell accepts revoked tokens](bug-restored-cell-accepts-revoked-tokens.md)
- [A restored or rebuilt region forgot that it had ceded the interval of a move](bug-restored-source-forgets-cession.md)
- [A result request waited minutes for a failed region, and then reported success](bug-result-request-hides-failed-region.md)
- [A reused idempotency key ran another result request, import or correction](bug-reused-key-of-result-requests.md)
- [A revoked or expired token finishes a request that it had begun](bug-revoked-token-finishes-open-request.md)
- [A revoked token acts through a node that missed the revocation](bug-revoked-token-on-lagging-node.md)
- [A rotation after a restore issued a revoked key](bug-rotation-reissues-revoked-key.md)
- [A scheduled event stopped a running event's shed](bug-scheduled-event-stops-running-shed.md)
- [A second event on one day took its adjustment from the first one's curtailment](bug-adjustment-from-curtailed-intervals.md)
- [A second restore of the center dropped undelivered exemptions](bug-second-restore-drops-exemptions.md)
- [A site's only voter could not be replaced](bug-sole-voter-cannot-be-replaced.md)
- [A slow disk on the leader alone stopped its site](bug-slow-leader-disk.md)
- [A small event took a new device every 20 seconds](bug-small-event-cycles-devices.md)
- [A sole voter discarded acknowledged entries behind a zeroed sector](bug-zeroed-sector-on-sole-voter.md)
- [A spreadsheet cut a long identifier, and its home was not exempt](bug-identifier-cut-to-15-digits.md)
- [A statement books no correction once the rows of a settled version are lost (open)](bug-settled-rows-lost.md)
- [A statement omitted an event of its period](bug-statement-omits-event.md)
- [A sum of regions lost most of the error of their missing readings](bug-sum-shrinks-missing-error.md)
- [A suspension stopped the send window and region time](bug-suspension-stops-send-window.md)
- [A time reset lost a regional exemption](bug-time-reset-loses-exemption.md)
- [A title was taken for the header of a medical list](bug-title-taken-for-header.md)
- [A truncated device file cleared a home](bug-truncated-device-file.md)
- [A valid key gets the refusal that the protocol calls certain](bug-valid-key-refused-as-certain.md)
- [A very large decrease settles slowly (open)](bug-large-decrease-settles-slowly.md)
- [A viewer learns who is exempt](bug-viewer-learns-who-is-exempt.md)
- [A viewer's searches delay a cancel](bug-searches-delay-cancel.md)
- [A voter elected itself while it caught up through a period with one voter](bug-replay-of-sole-voter-period.md)
- [A wrong clock began the next season for good](bug-unconfirmed-time-starts-season.md)
- [After a healed partition, two followers could not elect a leader](bug-no-election-after-healed-partition.md)
- [After a large decrease, rounds curtailed more homes](bug-large-decrease-curtails-again.md)
- [After a large decrease, the shed rose again on loads that do not rebound](bug-decrease-reserve-without-rebound.md)
- [After a rebuild, no region owned a part of a device's history](bug-rebuild-leaves-time-without-owner.md)
- [After a restore of the center, the grid operator could not cancel a newer event](bug-openadr-cancel-after-restore.md)
- [An OpenADR secret of 0.1.0 is a `dispatcher` (not fixable)](bug-openadr-secret-of-first-release.md)
- [An agent that recorded a far-future interval recorded no earlier one](bug-far-future-interval-stops-readings.md)
- [An amend made an emergency miss its handover](bug-handover-missed-after-amend.md)
- [An amend that repeated the start needed a confirmation](bug-amend-repeats-start.md)
- [An amendment of the present step to zero returned all load at once](bug-openadr-zero-skips-restore-window.md)
- [An earlier end that had already passed was not pushed](bug-late-earlier-end-not-pushed.md)
- [An earlier removal in a region erased a pending medical list](bug-pending-medical-list-erased.md)
- [An earlier removal in a region erased an acknowledged medical list](bug-medical-list-erased-by-earlier-removal.md)
- [An election during a replacement gave two leaders](bug-election-during-membership-change.md)
- [An emergency at the end of an event could not use that event's devices](bug-handover-at-end-under-rest.md)
- [An emergency was scheduled by an unchecked clock](bug-event-dated-by-unchecked-clock.md)
- [An empty `start` curtailed at once](bug-empty-string-in-request.md)
- [An empty cell acknowledged `cancel-all`](bug-empty-cell-acknowledges-cancel.md)
- [An empty row in the hour that spring skips refused the file](bug-empty-row-in-skipped-hour.md)
- [An equal energy was flagged as a conflict](bug-equal-energy-flagged-as-conflict.md)
- [An event for a cut-off region's feeder was accepted](bug-feeder-of-cut-off-region.md)
- [An event identifier that was used again after a restore blocked every later statement](bug-reused-event-identifier-blocks-statements.md)
- [An event in a long imported row lost shed without a flag](bug-split-row-without-flag.md)
- [An event longer than a day was a part of its own baseline](bug-long-event-in-own-baseline.md)
- [An event that a restore had lost stayed "no result yet"](bug-lost-event-has-no-result-yet.md)
- [An event that an operator had cancelled was shown as in effect](bug-openadr-operator-cancel-shown-in-effect.md)
- [An event that ended before the duration limit lost its shed to the rotation](bug-rotation-within-duration-limit.md)
- [An event was listed as finished while offline devices were curtailed](bug-finished-event-still-curtails.md)
- [An event was refused over a field that has no effect](bug-openadr-unused-field.md)
- [An event's status omitted the leases of a lost cell](bug-release-count-omits-lost-leases.md)
- [An exemption missed a second enrolled spelling of its home](bug-exemption-misses-enrolled-spelling.md)
- [An exemption waited behind earlier imports and opt-outs](bug-exemption-waits-behind-backlog.md)
- [An export to a full disk exited with 0](bug-export-to-full-disk.md)
- [An extension that a partition delayed past the end was acknowledged and dropped](bug-openadr-lost-extension.md)
- [An import after a restore was credited by both regions of a moved device](bug-import-after-restore-paid-twice.md)
- [An import counted a row that lost to a concurrent upload](bug-import-races-with-upload.md)
- [An import into an exempt home was acknowledged too early](bug-import-into-exempt-home.md)
- [An import moved an event's payment to another home](bug-import-moves-payment.md)
- [An import reported a conflicting row as counted](bug-import-counts-conflicting-row.md)
- [An import waited an hour for a node that had stopped](bug-import-hangs-on-silent-node.md)
- [An imported row of several intervals is split wrongly, or refused, near a move](bug-split-row-near-a-move.md)
- [An offline device's rest began before its curtailment had ended](bug-rest-counts-from-missed-release.md)
- [An offline device's shed was paid to nobody after another event took it over](bug-displaced-offline-device-unpaid.md)
- [An old waiver cancelled another region's charge](bug-stale-waiver-cancels-charge.md)
- [An operator's amend outlasted the next step](bug-openadr-operator-amend-outlasts-step.md)
- [An operator's cancel did not end an OpenADR event](bug-openadr-operator-cancel-not-final.md)
- [An opt-out without a counter is ignored](bug-opt-out-without-counter-ignored.md)
- [An unanswered dispatch blocked the next operator of a tab](bug-next-operator-cannot-dispatch.md)
- [An unchanged import waited for a recovery record](bug-import-waits-for-recovery-record.md)
- [Another event's ramp prolongs a cancelled curtailment](bug-ramp-prolongs-cancelled-curtailment.md)
- [Batteries were sent an undocumented power](bug-undocumented-battery-power.md)
- [Biased totals, and intervals that missed the truth](bug-biased-totals.md)
- [Credentials named the destination of a pending move](bug-credentials-name-pending-destination.md)
- [Dead meters without history nearly doubled the shed](bug-dead-meters-without-history.md)
- [Devices held a cancelled event for over 60 s after every node had restarted](bug-slow-cancel-after-restart.md)
- [Devices that a postponed event had begun to curtail stayed controls of another](bug-postponed-event-spoils-controls.md)
- [Devices that never began were charged an event and a rest](bug-unstarted-devices-are-charged.md)
- [Devices with an inherited duration limit all ended in one second](bug-inherited-limits-end-at-once.md)
- [Each poll fetched two tokens](bug-openadr-token-per-poll.md)
- [Events that a wrong time finished stayed active, and took a later event's shed](bug-time-reset-leaves-events.md)
- [False event states and reasons in the console](bug-console-false-event-states.md)
- [False statements about exemptions, homes and results](bug-console-false-records.md)
- [Homes under `Account` and a life-support code under `LSE` were ignored](bug-home-column-under-another-name.md)
- [Imports and corrections missed the region that an offline device obeyed](bug-files-miss-forwarded-readings.md)
- [Imports do not bind their idempotency key](bug-import-ignores-idempotency-key.md)
- [Interrupted snapshot transfers left partial copies](bug-partial-snapshot-copies.md)
- [Keys, lost input and labels in the console](bug-console-keys-and-lost-input.md)
- [Large OpenADR events delayed a cancel](bug-openadr-documents-delay-cancel.md)
- [Large exemptions that waited for a region made others fail with status 429](bug-waiting-exemptions-exhaust-body-budget.md)
- [Large requests filled the log ahead of a cancel](bug-large-requests-delay-cancel.md)
- [MQTT packets before the CONNACK were dropped when the client closed](bug-early-mqtt-packets-dropped-at-close.md)
- [Moved devices dropped their readings behind a full outbox](bug-full-outbox-drops-readings.md)
- [No cancel reached a region that only the center's leader could not reach](bug-center-leader-without-route.md)
- [No event credited the interval of a move in which the new region curtailed](bug-interval-of-move-unpaid.md)
- [No event reports the ramp in the interval of a move or a removal](bug-ramp-of-move-unreported.md)
- [No metric counted the hello of an unknown device](bug-unknown-hello-not-counted.md)
- [No report counted the water heaters that a curtailment left too cold](bug-comfort-crossings-not-counted.md)
- [Nodes that could not serve reported ready](bug-ready-without-serving.md)
- [Odd text gets a wrong status](bug-odd-text-wrong-status.md)
- [On slow disks no election ended, and a handover left the site without a leader](bug-no-election-on-slow-disks.md)
- [One center node's full disk failed every device import](bug-full-disk-fails-import.md)
- [One device halts a node with two datagrams](bug-probe-before-sync-halts-node.md)
- [One flipped bit stopped another node, exhausted the heap, or blocked backups](bug-one-flipped-bit.md)
- [One large request blocked a region's deliveries](bug-large-request-blocks-delivery.md)
- [One paused or corrupt node stopped a region's backup](bug-backup-depends-on-one-node.md)
- [Opt-outs for one event are never freed (open)](bug-event-opt-outs-never-freed.md)
- [Other spellings of a home dropped its exemption](bug-second-spelling-of-home.md)
- [Periodic uploads were taken for an outage, and a backlog in parts was not](bug-uploads-without-status.md)
- [Permitted requests exhaust a center node's heap](bug-requests-exhaust-heap.md)
- [Rare sequences of removals, moves and restores leave a reading unused](bug-rare-seeds-on-ownership.md)
- [Read barriers over 200 ms stopped all curtailments](bug-slow-barriers-stop-curtailments.md)
- [Rebalancing drained a region's share](bug-rebalancing-drains-region.md)
- [Replacements took the shed to 135-142% of its target](bug-replacements-overshoot.md)
- [Replaying another principal's idempotency key discloses secrets](bug-replay-by-another-principal.md)
- [Requests for the API description and metrics delayed a cancel](bug-node-routes-delay-cancel.md)
- [Rests, start counts and capacities were wrong after a second change](bug-rest-and-start-count-after-changes.md)
- [Result requests hung if only the readings log's leader had no route to the center](bug-readings-leader-without-route.md)
- [Result rows told the role `settlement` who is exempt](bug-result-rows-name-exemptions.md)
- [Scenarios dropped promises, and limits were loosened after failures](bug-scenarios-drop-promises.md)
- [Scheduled events showed capacity that they would not have](bug-scheduled-events-share-capacity.md)
- [Sites of two releases talked to each other during the upgrade](bug-releases-not-cut-off-in-upgrade.md)
- [Some medical flags of a device file were ignored](bug-medical-flag-names.md)
- [The CLI reported "nothing changed" after an attempt of unknown outcome](bug-rejection-after-unknown-attempt.md)
- [The CLI threw against a center of 0.1.0](bug-client-fails-on-earlier-center.md)
- [The OpenADR report of a lost event reached up to the rebuild](bug-lost-event-stretches-openadr-report.md)
- [The agent's MQTT backoff delays a cancel](bug-mqtt-backoff-delays-cancel.md)
- [The audit log omitted devices, and requests for a regional result](bug-audit-log-omits-devices.md)
- [The audit passed exports with added rows](bug-audit-accepts-added-rows.md)
- [The black-box test took forwarded readings for lost ones](bug-black-box-misses-forwarded-readings.md)
- [The capacity guard guessed which held devices a quote omits](bug-openadr-guard-guesses-held-devices.md)
- [The capacity guard passed a replacement on capacity that it did not have](bug-openadr-guard-counts-other-devices.md)
- [The capacity guard refused a postponement and a decrease](bug-openadr-guard-refuses-reduction.md)
- [The capacity guard refused a postponement into the devices' rest](bug-openadr-guard-refuses-postponement-into-rest.md)
- [The center's audit log lacked the reason of a region's action](bug-audit-lacks-regional-reason.md)
- [The console dispatched other regions and times than it confirmed](bug-console-dispatch-differs-from-confirmation.md)
- [The console lost track of an unanswered dispatch](bug-console-loses-unanswered-request.md)
- [The console's total margin understated a bias that the regions share](bug-summed-margin-hides-shared-bias.md)
- [The deletion of an often replaced OpenADR event stopped every center node](bug-openadr-delete-exhausts-heap.md)
- [The device protocol did not say that a postponement stops a running curtailment](bug-protocol-omits-postponement.md)
- [The earlier of two overlapping changes of method could settle an event](bug-overlapping-method-changes.md)
- [The example device misplaced energy after a sleep](bug-example-device-sleep.md)
- [The example device never uploads a long backlog](bug-example-device-backlog-loop.md)
- [The interval of a move was unpaid if its reading reached the former region, or after two moves](bug-ceded-reading-stays-at-source.md)
- [The live interval missed the true shed](bug-live-interval-too-narrow.md)
- [The manual's `openssl` check rejected manifests after a rotation of the results key](bug-openssl-check-after-key-rotation.md)
- [The proof of a moved device showed only one of its rows](bug-proof-of-moved-device.md)
- [The recovery from disk copies credited shed twice](bug-disk-copy-credits-twice.md)
- [The replacements of one event took quadratic memory](bug-openadr-replaced-ids-quadratic.md)
- [The replay of a refused home exemption got 422 at a region](bug-refused-home-exemption-replay.md)
- [The result of a long or postponed event stopped a region](bug-long-event-result-exhausts-heap.md)
- [The simulation did not find several fixes when they were reverted](bug-simulation-misses-reverted-fixes.md)
- [The simulation rejected two legal histories of a moved device's readings](bug-simulation-rejects-legal-readings.md)
- [The simulation's models excused real bugs](bug-model-exceptions.md)
- [The simulator reported violations of P4 that no server committed](bug-false-violations-over-mqtt.md)
- [The suffix `utc` was read as local time](bug-lowercase-utc.md)
- [The upgrade from 0.1.0 made a cell's replicas diverge](bug-upgrade-diverges-replicas.md)
- [Tomorrow's preview omitted the devices that rest today](bug-day-ahead-preview.md)
- [Two devices on lossy links were sent no cancel for 200 s](bug-no-cancel-on-lossy-link.md)
- [Two regions stored the interval of a move, though neither credited it](bug-ceded-copy-precedes-adoption.md)
- [Two stray quotes dropped the rows between them](bug-stray-quotes-join-rows.md)
- [Uncommitted entries under an installed snapshot were replicated as committed](bug-uncommitted-entries-under-snapshot.md)
- [Vanished clients and clients without a token lock others out](bug-vanished-clients-hold-permits.md)
- [What a device shed after it was moved offline was paid to nobody](bug-moved-offline-device-unpaid.md)
- [`--device-file` ignored the file's homes](bug-device-file-ignores-homes.md)
- [`accept-data-loss` as root left a file that the node could not delete](bug-offline-action-owned-by-root.md)
- [`backup verify` accepted a backup that lacked a log](bug-backup-verify-missing-log.md)
- [`baseline compute` used another rule than a cluster](bug-baseline-command-overpays.md)
- [`device export --region North` wrote an empty file](bug-unknown-region-exports-nothing.md)
- [`device show` contradicted the device](bug-device-show-contradicts-device.md)
- [`device show` gave a shorter event's end to a device that never received it](bug-until-ignores-displaced-lease.md)
- [`device show` listed no exemptions during a move](bug-device-show-omits-exemptions.md)
- [`device show` named too early an end for an offline device after a rebuild](bug-status-omits-unknown-lease.md)
- [`device show` omitted the lease from a lost cell or a former region](bug-unknown-lease-not-shown.md)
- [`event amend --end 23:30` extended an overnight event by a day](bug-amended-end-on-wrong-day.md)
- [`history check` ignored a shortened event on real processes](bug-history-lacks-requested-end.md)
- [`history check` passed late releases](bug-history-check-passes-late-release.md)
- [`history check` skipped controls, shared and moved devices, and gaps in a chain](bug-history-check-skips-rows.md)
- [`reduced_holdout` ignored the inner part of a divided stratum](bug-reduced-holdout-of-divided-stratum.md)
- [`results diff` listed a change without a cause](bug-change-without-cause.md)
- [`token list` failed permanently after a restore](bug-token-list-after-restore.md)
- [Open seeds of the deterministic simulation](bug-open-seeds.md)

What became of each untried suspicion is listed by area: [access](leads-of-access.md), [console](leads-of-console.md), [dispatch](leads-of-dispatch.md), [openadr](leads-of-openadr.md), [operations](leads-of-operations.md), [registry](leads-of-registry.md), [replication](leads-of-replication.md), [results](leads-of-results.md).
A second reader has [reviewed the changed checks](review-of-changed-checks.md). The independent tests' [scripts and their results](independent-scripts.md) are listed too.
