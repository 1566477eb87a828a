# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and cost, and its test.

- ["No event running" while devices were curtailed](no-event-running-during-regional-ramp.md)
- [A NEM12 line of only commas shifted a record's update time](nem12-line-of-commas.md)
- [A NEM12 record that was broken over lines refused its file](nem12-record-over-lines.md)
- [A backup lacked readings that were forwarded while it ran](backup-omits-forwarded-readings.md)
- [A black-box run passed although a promise's check had no case](check-without-cases-passes.md)
- [A briefly missed gap settled a long row's rebound](long-row-in-missed-gap.md)
- [A bucket with Object Lock refuses every write, and exports are not durable](object-lock-refuses-archive.md)
- [A burst of TLS handshakes starved a cancel's connection](handshake-burst-starves-cancel.md)
- [A busy log never refilled its lost archive](busy-log-does-not-refill-archive.md)
- [A busy region caused a final refusal](busy-region-refused-as-cut-off.md)
- [A cancel of a finished event changed a later event's result](late-cancel-revises-finished-event.md)
- [A cancel with a ramp dropped a pending amend](ramp-cancel-drops-amend.md)
- [A cancel's hard end came from one center node's clock](hard-end-from-center-clock.md)
- [A cancel's ramp or a move restarted the duration limit](duration-limit-restarts.md)
- [A cancelled event paid for pre-cooling that was only planned](planned-precooling-pays-credits.md)
- [A cancelled event ran again after the loss of the center and a region](cancelled-event-after-double-loss.md)
- [A cancelled event that pre-cooled no device paid every candidate](cancelled-precooling-pays-every-candidate.md)
- [A cell that started with clocks ahead ended timed exemptions](unconfirmed-time-ends-exemptions.md)
- [A cell that was being rebuilt stored a moved device's earlier readings as its own](rebuilding-cell-stores-moved-readings.md)
- [A cell that was known to run on old disks kept curtailing](rolled-back-cell-keeps-curtailing.md)
- [A cell whose disks were all slow kept a cancel pending](slow-cell-keeps-cancel-pending.md)
- [A cell with slow disks confirmed no cancel](slow-cell-confirms-nothing.md)
- [A center from an old copy of its archive repeats a payment run](old-archive-reuses-run-number.md)
- [A center node with a fast clock acknowledged `cancel-all` and cancelled nothing](cancel-all-on-fast-center-clock.md)
- [A center node with a fast clock acknowledged an amendment without effect](openadr-unchecked-clock.md)
- [A center on old disks acknowledged a cancel and an amend that had no effect](rolled-back-center-acknowledges-requests.md)
- [A change of connector lost the former vendor's late readings](connector-change-loses-readings.md)
- [A change of home during the first draw left a control in a treated home](home-change-during-draw.md)
- [A change of method after retention destroyed an event's baselines](method-change-after-retention.md)
- [A change of type kept the old type's limits](type-change-keeps-limits.md)
- [A changed season start erased counts, or reset none](season-start-and-counts.md)
- [A charger accepted every RFID tag](charger-accepts-every-tag.md)
- [A charger confirms its release, and its exemption stays pending](unreachable-confirmation-dropped.md)
- [A charger got no command after a cancel and another event's takeover](withheld-directive-loses-its-wake-up.md)
- [A charger that ignored one call reconnected without end, and lost chargers showed no cause](unanswered-call-loops.md)
- [A charger that reconnected after its release stayed at 0 A](reconnected-charger-not-resumed.md)
- [A charger whose state was delayed stayed at its resuming limit](delayed-state-prolongs-resume.md)
- [A charger without a composite schedule got a limit above its default](charger-without-schedule-exceeds-default.md)
- [A charger's results were read by index](charger-results-read-by-index.md)
- [A charger's samples were acknowledged and lost](charger-samples-acknowledged-and-lost.md)
- [A command that arrived late could break a rest or a season's count](late-command-exceeds-limit.md)
- [A command that never arrived earned the credits](command-that-never-arrived-earns-credit.md)
- [A command that was never confirmed earns the credits (open)](unconfirmed-command-earns-credit.md)
- [A connector sends a curtailment after an acknowledged cancel](curtailment-sent-after-cancel.md)
- [A connector's restart raised paused chargers to 6 A](restart-ends-qualified-pause.md)
- [A copy of a sync diverted a device's pushes](copied-sync-diverts-pushes.md)
- [A corrected rate or resource was acknowledged without effect](dated-terms-without-effect.md)
- [A correction had no effect after its device had moved back](correction-after-move-back.md)
- [A correction in a moved device's new region left the paid value unchanged](correction-misses-former-region.md)
- [A correction of one direction left a gap missing, or erased a reading](correction-of-one-direction.md)
- [A correction reaches only the present source (open)](correction-reaches-one-source.md)
- [A correction was reported as refused, and applied](correction-refused-but-applied.md)
- [A crash between two steps of the upgrade stopped a site's other nodes](crash-during-upgrade-stops-site.md)
- [A curtailed home lost its credits](curtailed-home-loses-credits.md)
- [A curtailment replaced the TxProfile of a former system](former-transaction-profile-replaced.md)
- [A cut export looks complete](truncated-export-looks-complete.md)
- [A cut-off cell on old disks keeps curtailing](old-disks-keep-curtailing.md)
- [A cut-off region did not resume after a long gap](cut-off-region-does-not-resume.md)
- [A cut-off region's list of exemptions timed out](exemption-list-waits-per-event.md)
- [A daily total or an empty temperature refused a whole file](daily-totals-and-weather-gaps-refuse-file.md)
- [A delayed report outranked one that was taken under a later command](delayed-report-outranks-newer-state.md)
- [A device could set the store's marker bits](device-sets-reading-markers.md)
- [A home that left an event's scope got no end in the feed](feed-omits-end-after-change.md)
- [A long row in a final pause was settled with its rebound](long-row-in-final-pause.md)
- [A second spelling divided a vendor's group](second-spelling-divides-group.md)
- [A device file's protection in unknown words was ignored](protection-in-unknown-words.md)
- [A device file's protective marks were ignored, although f5ea7f3c had refused them](protective-marks-no-longer-recognized.md)
- [A device that had opted out took another program's premises energy](premises-split-scales-uncurtailed-time.md)
- [A device that had returned was shown as curtailed in a ramp](confirmation-without-measurement.md)
- [A device that left an exempt home under 0.1.0 lost its exemption at a rebuild](former-home-member-after-upgrade.md)
- [A device that missed a cancel was underpaid in the next event](missed-cancel-lowers-adjustment.md)
- [A device that was enrolled elsewhere during its removal was never redirected](reenrollment-during-removal.md)
- [A device that was moved twice lost its region to a stale redirect](stale-redirect-after-second-move.md)
- [A device that was offline during its move stayed charged](offline-move-stays-charged.md)
- [A device's new region acknowledged an exemption under the former region's lease](new-region-ignores-former-lease.md)
- [A device's row was reported as counted while a longer row counted](hidden-row-reported-as-counted.md)
- [A device's shed was taken from a premises figure that omitted it](omitted-shed-taken-from-premises.md)
- [A device's status ended before the ramp that it was in](status-omits-ramp-of-displacing-event.md)
- [A disk with slow fsyncs throttled readings to a few kB/s](slow-fsync-throttles-readings.md)
- [A dispatch from "now" was cut once the previous interval of 0 had elapsed](dispatch-after-elapsed-zero-cut.md)
- [A dispatcher approved her own request with her local token](local-token-approves-own-request.md)
- [A displaced event gets a share of an interval that its device spent under another](late-confirmation-shares-next-interval.md)
- [A drill calls production's webhooks](drill-calls-production-webhooks.md)
- [A failed write of the term was neither logged nor fatal](failed-term-write.md)
- [A far-future end refused a medical list](far-future-exemption-end.md)
- [A feeder exceeded its limit, and no excess was shown](feeder-excess-not-shown.md)
- [A feeder showed no excess if every device reached its duration limit before the end](released-devices-have-no-feeder-excess.md)
- [A feeder's event curtailed other feeders](openadr-hidden-target-widens-scope.md)
- [A feeder's move was refused, but moved a part of the feeder](refused-feeder-move-moves-devices.md)
- [A feeder's planned rebound assumed a uniform draw](feeder-plan-assumes-uniform-draw.md)
- [A fixed group curtails an exempt member in another region](divided-group-curtails-exempt-home.md)
- [A follower voted during an append, and still acknowledged it](vote-during-append.md)
- [A former region counted the readings of a moved device that had returned to normal](former-region-counts-returned-device.md)
- [A former region kept a device's old meter range](former-region-meter-range.md)
- [A former region's OpenADR server acknowledged a report that it discarded](former-region-drops-acknowledged-report.md)
- [A former region's batch adapter released a moved device](former-region-releases-moved-device.md)
- [A former sole voter elected itself on an empty or old disk](former-sole-voter-elects-itself.md)
- [A full table of homes, labels or meters stopped every replica](full-table-of-names-stops-replicas.md)
- [A group curtails an exempt member that has changed its connector](connector-change-curtails-exempt-member.md)
- [A group of two device types is selected but never commanded](mixed-group-never-commanded.md)
- [A header with a digit passed for the first row under a title](header-taken-for-data.md)
- [A healthy center counted as rolled back at its first archive location](backup-restore-reuses-generation.md)
- [A higher priority got no device on a fully used feeder](fully-used-feeder.md)
- [A home saw its device's curtailments in an earlier home](new-home-sees-earlier-curtailments.md)
- [A home that obeyed a lost command was flagged `ineligible`](lost-command-costs-credit.md)
- [A home's first program got all of its premises energy](first-premises-program-gets-all-energy.md)
- [A kept season credit ignored a backdated rate](kept-season-credit-ignores-backdated-rate.md)
- [A key rotation ended the opt-outs that a vendor had reported](key-rotation-ends-vendor-opt-out.md)
- [A key that was rotated after a restore was refused as wrong during a move](rotated-key-refused-after-restore.md)
- [A lagging node accepted a revoked key](revoked-key-on-lagging-node.md)
- [A lagging node stored readings of moved devices and revoked keys](lagging-node-stores-readings.md)
- [A large `--device-file` was half applied](device-file-half-applied.md)
- [A large correction with all imports before all exports was refused](large-correction-sorted-by-direction.md)
- [A large revision with all imports before all exports reported false conflicts](large-revision-sorted-by-direction.md)
- [A late amend revived an event after its hard end](late-amend-revives-event.md)
- [A late postponement settled the whole pause](late-postponement-settles-pause.md)
- [A late report ends an opt-out](late-report-ends-opt-out.md)
- [A later occurrence got the ramp-in of the first](later-occurrence-gets-ramp-in.md)
- [A leader took no snapshot while a follower was down](down-follower-blocks-snapshots.md)
- [A leader with a wrong state stopped every correct replica](wrong-leader-stops-its-cell.md)
- [A leader without a valid clock or observations kept the leadership](leader-without-clock.md)
- [A listed event was cancelled for good after a 404](openadr-listed-event-cancelled.md)
- [A long cancel ramp ended with the leases](cancel-ramp-cut-by-lease.md)
- [A long failover released the devices that an emergency had displaced](displaced-devices-released-after-failover.md)
- [A long forwarding backlog discarded the whole backup](backup-discarded-after-forwarding.md)
- [A lost answer to a poll acknowledges an exemption](lost-poll-confirms-release.md)
- [A lost region forgets the cancels and exemptions that it has just acknowledged](lost-region-forgets-local-actions.md)
- [A market adjusted a battery's baseline](market-adjusts-battery-baseline.md)
- [A market counted a member on a date without a baseline](market-counts-member-without-baseline.md)
- [A market excluded members where the event had no round](market-without-round-excludes-members.md)
- [A market export of several dates read each group separately](market-export-reads-each-group-separately.md)
- [A market ignored a move or a change of home during the event](market-omits-changes-in-event.md)
- [A medical list failed at a region's URL](medical-list-at-region-url.md)
- [A medical list was added twice after a restore of the center](medical-list-duplicated-after-restore.md)
- [A medical list's end with dots was always read with the day first](dotted-end-read-day-first.md)
- [A medical mark in the value of an ordinary column was ignored](medical-mark-in-value.md)
- [A meter exchange with equal dates leaves that day missing (open)](exchange-with-equal-dates.md)
- [A meter file moved past payments, or its dates had no effect](meter-file-changes-past-payments.md)
- [A missing revenue meter counted as zero](missing-meter-counts-as-zero.md)
- [A moved charger lost the interval of its move](moved-charger-loses-interval.md)
- [A moved device gives up its region's nodes](moved-device-gives-up-its-nodes.md)
- [A moved device's events could not be counted again](moved-device-season-recount.md)
- [A moved feeder hid the shed of its former region](moved-feeder-hides-shed.md)
- [A narrower scope exceeded the approval threshold, or waited for an approver](narrower-scope-exceeds-threshold.md)
- [A narrower scope waited for approval](narrower-scope-waits-for-approval.md)
- [A new dispatch was taken for a late shortening, and shed nothing](new-dispatch-taken-for-shortening.md)
- [A new generation depends on unchecked chunks, and a restart can lose the archive's end](archive-reuses-earlier-chunks.md)
- [A new leader that was behind in applying stopped its site](new-leader-behind-in-applying.md)
- [A new priority cut the shed under a program's rest](openadr-replacement-starts-rest.md)
- [A new scope took the share of the regions that could act](scope-amend-drops-share.md)
- [A node that had missed a change of the voters never caught up](missed-topology-change-blocks-catch-up.md)
- [A node that was interrupted while it caught up never finished, or exited](interrupted-catch-up.md)
- [A non-voter that crashed during its first catch-up exited later](non-voter-stands-for-election.md)
- [A paused node committed an import a second time](paused-node-repeats-import.md)
- [A paused node took a file that its client had given up](paused-node-takes-abandoned-file.md)
- [A payment run left homes unpaid, often without an omission](run-leaves-homes-unpaid.md)
- [A pending cancel said that a region which had it still followed the schedule](pending-cancel-blames-region.md)
- [A polled event with a reused identifier was dropped silently](openadr-reused-identifier.md)
- [A polled request for telemetry stopped, was dropped, or outlasted its deletion](polled-telemetry-request-lost.md)
- [A polled server's cancel was not followed](openadr-polled-cancel-missed.md)
- [A postponement used up the duration limit](postponement-uses-duration-limit.md)
- [A premises row was reported as counted while another value stayed in effect](premises-row-counted-without-effect.md)
- [A proof's release time, a refused result request, and raw messages](misleading-proof-audit-and-messages.md)
- [A quoted separator in a CSV header shifted the columns](quoted-csv-header.md)
- [A raised duration limit made a new leader replace devices early](raised-limit-rotates-early.md)
- [A rate for `default` changed the program `Default`](program-name-prefers-another-case.md)
- [A rate for a program's name in another letter case paid nobody](program-name-in-another-case.md)
- [A rate's name defined a second program](rate-name-defines-second-program.md)
- [A reading for a missing interval was reported as repeated](gap-reading-reported-as-repeated.md)
- [A readings file with two energy columns lost rows](second-energy-column-ignored.md)
- [A rebalanced share exceeded the approval threshold](rebalanced-share-counts-twice.md)
- [A reboot during a displacement shortened the rest](reboot-during-displacement.md)
- [A rebuilt cell did not know when it had owned a device](rebuilt-cell-forgets-moves.md)
- [A rebuilt cell forgot that a device had left its connector](rebuilt-cell-forgets-former-connector.md)
- [A rebuilt cell never settled an event that resumed in it](rebuilt-cell-never-settles-resumed-event.md)
- [A rebuilt cell redirected a curtailed device without releasing it](rebuilt-cell-redirects-before-release.md)
- [A reconciliation deducts a correction twice, or hides an overpayment](reconcile-misreads-billed-amounts.md)
- [A reconciliation did not list a corrected event that a lost run had booked first](reconcile-omits-corrected-first-booking.md)
- [A reconciliation drops a correction that no lost run billed](reconcile-drops-unbilled-corrections.md)
- [A reconciliation takes back the pay for a lost event](reconcile-reclaims-a-lost-event.md)
- [A reconnect after a release left a vehicle without charge](reconnect-leaves-charger-suspended.md)
- [A refused snapshot chunk restored a deposed leader's membership](membership-from-refused-chunk.md)
- [A region on old disks shows `ready`, or keeps selecting devices](old-readings-log-shows-ready.md)
- [A region refuses the replay of an earlier release's cancel](local-cancel-replay-after-upgrade.md)
- [A region showed a later hard end for an event that had finished](early-finish-shows-scheduled-hard-end.md)
- [A region that left the scope hid the plan](dropped-region-hides-plan.md)
- [A region whose homes were offline kept its share, without a shortfall](offline-region-keeps-share.md)
- [A region with 45,000 results cannot be rebuilt](rebuild-fails-after-many-results.md)
- [A region without a first snapshot of each log cannot be restored](restore-needs-every-first-snapshot.md)
- [A region's `cancel-all` between two runs did not stop the later ones](openadr-regional-cancel-all-between-runs.md)
- [A region's cancel of an ended event made the center show it as cancelled](late-local-cancel-relabels-event.md)
- [A region's list of exemptions filled its heap](exemption-list-fills-heap.md)
- [A region's refusal of its decrease discarded the increases from other regions](refused-decrease-discards-increases.md)
- [A region's refusal was not final for its key](regional-refusal-not-final.md)
- [A regional cancel of a replaced event answered 422, although it took effect](regional-cancel-of-replaced-event.md)
- [A removed device came back under a retired device secret](reenrolled-device-keeps-old-secret.md)
- [A removed device is never released, and its late usage is lost](departed-device-forgotten.md)
- [A removed device's key could not be rotated](removed-device-key-cannot-be-rotated.md)
- [A removed node's certificate was accepted until it expired](removed-node-keeps-access.md)
- [A renamed group's curtailment was served after the import's acknowledgement](renamed-group-served-after-acknowledgement.md)
- [A renewal started a curtailment that the device had declined after a reboot](renewal-starts-declined-curtailment.md)
- [A repeated restore with data loss swaps two devices' readings](repeated-lossy-restore-swaps-readings.md)
- [A replaced center node refused an emergency for good, and answered 500](replaced-center-node-refuses-event.md)
- [A replaced center node that still served refused an emergency for good](replaced-center-node-that-still-serves.md)
- [A replaced meter without an end leaves its home unmeasured (open)](replaced-meter-without-end.md)
- [A replaced node served its devices for another minute](replaced-node-keeps-serving.md)
- [A replacement during a partition shed 150% of the target](openadr-replacement-doubles-share.md)
- [A replacement restarted `open_ended_duration`](openadr-open-ended-bound-restarts.md)
- [A replay failed after an amend had added a region](replay-after-added-region.md)
- [A replayed change of method undid a later one](method-change-replay.md)
- [A replayed exemption was acknowledged for a restored region that lacked it](replay-acknowledges-partial-exemption.md)
- [A report was posted again while the server was still storing it](openadr-report-posted-twice.md)
- [A request could give a number for a named value](number-accepted-for-name.md)
- [A resource of 620,000 homes could not be exported](large-resource-has-no-settlement.md)
- [A restart forgot which charger models had qualified](model-qualification-forgotten.md)
- [A restart of an OpenADR server hides its devices, and ends a ramp](vtn-restart-forgets-devices.md)
- [A restarted center node left an added region out of an event](restarted-center-omits-added-region.md)
- [A restatement of an event of f5ea7f3c or earlier underpaid](restatement-of-old-event-underpays.md)
- [A restore books approved payments again](restore-pays-twice.md)
- [A restore erased the shed of a device that had left and returned](restore-erases-earlier-stay.md)
- [A restore hid the lost shed of an amended event](lost-period-ignores-amend.md)
- [A restore mishandles changes of the topology](restore-ignores-later-topology.md)
- [A restore of the center applied a pending event change in part, or not at all](restore-misapplies-pending-event-change.md)
- [A restore of the center dropped a pending cancel, and then acknowledged it](restore-drops-cancel-behind-regional-cancel.md)
- [A restore of the center dropped a revocation that a cell already had](restore-drops-early-revocation.md)
- [A restore of the center forgot refusals, tokens and OpenADR events](restore-forgets-refusals.md)
- [A restore of the center reverted the amends of past events](restore-reverts-past-events.md)
- [A restore of the center took back an amend that a lost cell had applied](restore-reverts-amend-of-lost-cell.md)
- [A restore of the center with a region restarted an event that the region had cancelled](joint-restore-restarts-cancelled-event.md)
- [A restore that no region witnesses repeats a payment run](restore-without-witness-pays-twice.md)
- [A restored center accepted an amend that it had answered as refused](restored-center-accepts-refused-amend.md)
- [A restored center changed an acknowledged target](restored-center-changes-target.md)
- [A restored center forgot the deferred part of a share](restored-center-forgets-deferred-share.md)
- [A restored center left a period in which no region owned a device's readings](period-without-owner-after-restore.md)
- [A restored center listed an exemption that its region lacked](restored-center-lists-removed-exemption.md)
- [A restored center reopens a cancelled request, and forgets details of others](restored-center-reopens-held-request.md)
- [A restored center took an event from a region that had ignored its amend](restore-takes-ignored-revision.md)
- [A restored log could be merged with the lost one](restored-log-copied-over-old.md)
- [A restored or empty cell accepts revoked tokens](restored-cell-accepts-revoked-tokens.md)
- [A restored or rebuilt region forgot that it had ceded the interval of a move](restored-source-forgets-cession.md)
- [A restored region lacks acknowledged changes that no rebuild sends again](restore-forgets-what-is-sent-once.md)
- [A result request waited minutes for a failed region, and then reported success](result-request-hides-failed-region.md)
- [A resume deleted a former system's TxProfile of 0 A](resume-deletes-former-pause.md)
- [A returning device's release waited behind another event's pushes](overdue-release-waits-behind-pushes.md)
- [A reused idempotency key ran another result request, import or correction](reused-key-of-result-requests.md)
- [A revised reading was listed as a conflict](revision-listed-as-conflict.md)
- [A revoked or expired token finishes a request that it had begun](revoked-token-finishes-open-request.md)
- [A revoked token acts through a node that missed the revocation](revoked-token-on-lagging-node.md)
- [A rotation after a restore issued a revoked key](rotation-reissues-revoked-key.md)
- [A row with two readings lost a home, or refused its medical list](ambiguous-row-of-a-medical-list.md)
- [A sample of the whole charger was acknowledged and kept only in memory](whole-charger-sample-only-in-memory.md)
- [A scenario showed an incomplete result as an error of 31%](short-event-compared-without-readings.md)
- [A scheduled event stopped a running event's shed](scheduled-event-stops-running-shed.md)
- [A season credit that a reconciliation kept was paid again](kept-season-credit-paid-again.md)
- [A second change of connector lost the first vendor's late readings](second-connector-change-loses-readings.md)
- [A second event on one day took its adjustment from the first one's curtailment](adjustment-from-curtailed-intervals.md)
- [A second restore gives an intact event a lost period](second-restore-marks-intact-event-lost.md)
- [A second restore of the center dropped undelivered exemptions](second-restore-drops-exemptions.md)
- [A second restore returns discarded readings to other devices](second-lossy-restore-returns-readings.md)
- [A second upgrade is taken for old disks](second-upgrade-restores-abandoned-history.md)
- [A sign-in did not check that the provider had asked for credentials](sign-in-ignores-auth-time.md)
- [A sign-in ended after 4 minutes, and outlived its sign-out](sign-on-ends-early-and-outlives-sign-out.md)
- [A simulator loop that fell behind never caught up](simulator-receive-livelock.md)
- [A site's only voter could not be replaced](sole-voter-cannot-be-replaced.md)
- [A slow disk on the leader alone stopped its site](slow-leader-disk.md)
- [A slow or stopped cell made all of a connector's MQTT devices reconnect](mqtt-devices-reconnect-for-slow-cell.md)
- [A slow readings log multiplied its own load, and never recovered](readings-overload-outlasts-stall.md)
- [A small event took a new device every 20 seconds](small-event-cycles-devices.md)
- [A sole voter discarded acknowledged entries behind a zeroed sector](zeroed-sector-on-sole-voter.md)
- [A sparse import computed the rows of its whole range](sparse-import-scans-the-range.md)
- [A spreadsheet cut a long identifier, and its home was not exempt](identifier-cut-to-15-digits.md)
- [A standing OpenADR event got no dispatch](standing-openadr-event-refused.md)
- [A standing OpenADR event shed again after every region had cancelled it](later-event-ignores-unmerged-cancel.md)
- [A standing OpenADR event's dispatch from "now" shed nothing, or only a part](standing-dispatch-from-now-cut.md)
- [A standing OpenADR event's later event escaped an operator's cancel or end, or left a region out](later-event-escapes-operator.md)
- [A standing OpenADR event's shed from "now" was accepted and shed nothing](standing-event-shed-from-now-lost.md)
- [A statement books no correction once the rows of a settled version are lost](settled-rows-lost.md)
- [A statement counted shed twice after a change to premises meters](statement-omits-last-pages.md)
- [A statement omitted an event of its period](statement-omits-event.md)
- [A station with two outlets was curtailed, and its meters were mixed](two-outlet-station-curtailed.md)
- [A step before the end of a ramp-in was not shed](steps-in-ramp-in-ignored.md)
- [A step in the past multiplied the capacity](past-step-distorts-plan.md)
- [A stopping node failed a call that another node could have answered](stopping-node-fails-call.md)
- [A sum of 5-minute values hid a newer revision of a part](sum-hides-newer-part.md)
- [A sum of regions lost most of the error of their missing readings](sum-shrinks-missing-error.md)
- [A sum that 44df8a5a stored hid a newer part](released-sum-hides-newer-part.md)
- [A suspension stopped the send window and region time](suspension-stops-send-window.md)
- [A time reset lost a regional exemption](time-reset-loses-exemption.md)
- [A title was taken for the header of a medical list](title-taken-for-header.md)
- [A truncated device file cleared a home](truncated-device-file.md)
- [A valid key gets the refusal that the protocol calls certain](valid-key-refused-as-certain.md)
- [A vehicle never charged again after a cancel](suspended-charger-not-resumed.md)
- [A vendor's outage makes an event replace its shed](vendor-outage-replaces-shed.md)
- [A vendor's placeholder ended an opt-out](placeholder-state-ends-opt-out.md)
- [A vendor's usage is lost, or a placeholder is paid](vendor-usage-gaps-and-placeholders.md)
- [A very large decrease settles slowly (open)](large-decrease-settles-slowly.md)
- [A viewer learns who is exempt](viewer-learns-who-is-exempt.md)
- [A viewer's searches delay a cancel](searches-delay-cancel.md)
- [A voter elected itself while it caught up through a period with one voter](replay-of-sole-voter-period.md)
- [A voter on a slow link received the same entries again and again](append-repeated-on-slow-link.md)
- [A wrapped NEM12 record is refused if a line starts with a value such as 200](nem12-value-equals-record-type.md)
- [A wrong clock began the next season for good](unconfirmed-time-starts-season.md)
- [After a change of home, another home was paid](past-follows-present-registry.md)
- [After a failed mount, the center acknowledged imports and could not be restored](failed-mount-blocks-center-restore.md)
- [After a healed partition, two followers could not elect a leader](no-election-after-healed-partition.md)
- [After a large decrease, rounds curtailed more homes](large-decrease-curtails-again.md)
- [After a large decrease, the shed rose again on loads that do not rebound](decrease-reserve-without-rebound.md)
- [After a rebuild, a change of connector let an exemption be acknowledged early](connector-change-forgets-lost-lease.md)
- [After a rebuild, no region owned a part of a device's history](rebuild-leaves-time-without-owner.md)
- [After a restore of the center, the grid operator could not cancel a newer event](openadr-cancel-after-restore.md)
- [After a restore, an OpenADR vendor's normal state acknowledged an exemption](restored-cell-trusts-normal-state.md)
- [After an earlier restore, `backup restore` discarded the backup's changes](backup-restore-ignores-fork.md)
- [After an upgrade, the feed announced an event to a region that had cancelled it](upgrade-announces-cancelled-region-again.md)
- [Amends restarted a duration limit, or used it up](amend-restarts-duration-limit.md)
- [An OpenADR event of 44df8a5a escaped an operator's earlier end](released-link-escapes-operators-end.md)
- [An OpenADR group curtailed an exempt member that had left its connector](former-group-forgotten.md)
- [An OpenADR secret of 0.1.0 is a `dispatcher` until the secrets are rotated](openadr-secret-of-first-release.md)
- [An accepted loss covers readable chunks and later damage](accepted-loss-covers-whole-file.md)
- [An accepted loss of old readings fails every later backup](accepted-loss-fails-every-backup.md)
- [An added center node took a healthy region for cut off](added-center-node-stops-at-outdated-node.md)
- [An added region had a ramp share of 1 W a minute](added-region-has-no-ramp-share.md)
- [An added voter became ready only after an append's timeout](added-voter-waits-for-timeout.md)
- [An agent that recorded a far-future interval recorded no earlier one](far-future-interval-stops-readings.md)
- [An ambiguous row of a medical list was guessed, and could lose its home or exempt another](guessed-exemptions-replaced-by-refusal.md)
- [An amend changed more than it named](amend-changes-more-than-it-names.md)
- [An amend in a gap ended all later steps](amend-in-gap-stops-event.md)
- [An amend made an emergency miss its handover](handover-missed-after-amend.md)
- [An amend misread local times](amend-misreads-local-times.md)
- [An amend skipped the guards of the return, or slowed it](amend-skips-return-guard.md)
- [An amend that repeated the start needed a confirmation](amend-repeats-start.md)
- [An amend to another region skipped the confirmation of return limits](moved-event-skips-return-guard.md)
- [An amend's review omitted changes, and quoted the capacity for the old end](review-of-an-amend-omits-changes.md)
- [An amend's time after midnight was taken for today](amended-time-after-midnight.md)
- [An amendment of the present step to zero returned all load at once](openadr-zero-skips-restore-window.md)
- [An approval raised another step than the one that was shown](approval-changes-another-step.md)
- [An approver started more than the dialog showed](approver-sees-stale-request.md)
- [An earlier end that had already passed was not pushed](late-earlier-end-not-pushed.md)
- [An earlier event took its part of a feeder's limit after its rebound had decayed](decayed-rebound-takes-feeder-limit.md)
- [An earlier removal in a region erased a pending medical list](pending-medical-list-erased.md)
- [An earlier removal in a region erased an acknowledged medical list](medical-list-erased-by-earlier-removal.md)
- [An election during a replacement gave two leaders](election-during-membership-change.md)
- [An emergency at the end of an event could not use that event's devices](handover-at-end-under-rest.md)
- [An emergency was scheduled by an unchecked clock](event-dated-by-unchecked-clock.md)
- [An empty `start` curtailed at once](empty-string-in-request.md)
- [An empty cell acknowledged `cancel-all`](empty-cell-acknowledges-cancel.md)
- [An empty import or export cell lost an export](empty-cell-changes-other-channel.md)
- [An empty row in the hour that spring skips refused the file](empty-row-in-skipped-hour.md)
- [An endless OpenADR schedule with pauses was refused](endless-openadr-schedule-refused.md)
- [An equal energy was flagged as a conflict](equal-energy-flagged-as-conflict.md)
- [An event deleted the limit of another system's transaction](foreign-transaction-identifier.md)
- [An event deleted the limit that protects a charger's circuit](installed-charger-limit-deleted.md)
- [An event for a cut-off region's feeder was accepted](feeder-of-cut-off-region.md)
- [An event identifier that was used again after a restore blocked every later statement](reused-event-identifier-blocks-statements.md)
- [An event in a long imported row lost shed without a flag](split-row-without-flag.md)
- [An event longer than a day was a part of its own baseline](long-event-in-own-baseline.md)
- [An event that a restore had lost stayed "no result yet"](lost-event-has-no-result-yet.md)
- [An event that an operator had cancelled was shown as in effect](openadr-operator-cancel-shown-in-effect.md)
- [An event that ended before the duration limit lost its shed to the rotation](rotation-within-duration-limit.md)
- [An event was listed as finished while offline devices were curtailed](finished-event-still-curtails.md)
- [An event was refused over a field that has no effect](openadr-unused-field.md)
- [An event without curtailed devices at its end got the longest restore window](released-devices-lengthen-restore-window.md)
- [An event's later dates had the baseline of its first](later-date-has-first-dates-baseline.md)
- [An event's own action distorted other previews](own-action-distorts-previews.md)
- [An event's status omitted the leases of a lost cell](release-count-omits-lost-leases.md)
- [An exempt device with an ambiguous group lost its protection at its move or removal](ambiguous-member-leaves-region.md)
- [An exempt device with an ambiguous group was curtailed by another region, or after an import](ambiguous-group-leaves-exempt-member.md)
- [An exemption is acknowledged while equipment holds a curtailment](exemption-acknowledged-before-equipment-release.md)
- [An exemption missed a second enrolled spelling of its home](exemption-misses-enrolled-spelling.md)
- [An exemption of a curtailed charger was acknowledged after a restore](equipment-exemption-after-restore.md)
- [An exemption stayed pending for a batch group that its device had left](former-batch-group-delays-exemption.md)
- [An exemption stays pending while a divided group is assigned](divided-group-keeps-exemption-pending.md)
- [An exemption waited behind earlier imports and opt-outs](exemption-waits-behind-backlog.md)
- [An exemption was acknowledged while a group still curtailed its home](exemption-ignores-group-elsewhere.md)
- [An exemption was listed as in force while its region was cut off](list-shows-unconfirmed-exemption-in-force.md)
- [An export to a full disk exited with 0](export-to-full-disk.md)
- [An extension that a partition delayed past the end was acknowledged and dropped](openadr-lost-extension.md)
- [An hourly revision of both directions removes a corrected quarter hour](hourly-revision-removes-a-correction.md)
- [An import after a month of events stopped a region for good](saved-records-exhaust-heap.md)
- [An import after a restore was credited by both regions of a moved device](import-after-restore-paid-twice.md)
- [An import counted a row that lost to a concurrent upload](import-races-with-upload.md)
- [An import into an exempt home was acknowledged too early](import-into-exempt-home.md)
- [An import moved an event's payment to another home](import-moves-payment.md)
- [An import reported a conflicting row as counted](import-counts-conflicting-row.md)
- [An import waited an hour for a node that had stopped](import-hangs-on-silent-node.md)
- [An imported row of several intervals was split wrongly, or refused, near a move](split-row-near-a-move.md)
- [An interrupted restore changes what the next one reads](interrupted-restore-changes-its-inputs.md)
- [An offline device was not paid for a gap that it missed](missed-gap-unpaid.md)
- [An offline device's rest began before its curtailment had ended](rest-counts-from-missed-release.md)
- [An offline device's shed was paid to nobody after another event took it over](displaced-offline-device-unpaid.md)
- [An old waiver cancelled another region's charge](stale-waiver-cancels-charge.md)
- [An open-ended OpenADR event could not resume](open-ended-event-cannot-resume.md)
- [An operator's amend outlasted the next step](openadr-operator-amend-outlasts-step.md)
- [An operator's cancel did not end an OpenADR event](openadr-operator-cancel-not-final.md)
- [An opt-out during the upgrade excluded another vendor's group for good](upgrade-excludes-other-vendors-group.md)
- [An opt-out that had ended excluded two vendors' groups for good](opt-out-excludes-groups-for-good.md)
- [An opt-out without a counter is ignored](opt-out-without-counter-ignored.md)
- [An ordinary row of a medical list exempted another home, and refused later files](guessed-reading-of-an-ordinary-row.md)
- [An outage of the archive keeps exemptions pending](archive-outage-keeps-exemptions-pending.md)
- [An outage of the cell, or a reconnect in a ramp, returned all chargers at once](chargers-return-together.md)
- [An overrun of one interval settled the next long row, with its rebound](overrun-settles-whole-long-row.md)
- [An unanswered dispatch blocked the next operator of a tab](next-operator-cannot-dispatch.md)
- [An unchanged import waited for a recovery record](import-waits-for-recovery-record.md)
- [Another event's ramp prolongs a cancelled curtailment](ramp-prolongs-cancelled-curtailment.md)
- [Batteries were sent an undocumented power](undocumented-battery-power.md)
- [Biased totals, and intervals that missed the truth](biased-totals.md)
- [Comfort limits do not reach an OpenADR vendor's homes](vtn-omits-comfort-limits.md)
- [Copies of a device's syncs kept every curtailment from it](copied-sync-blocks-commands.md)
- [Credentials named the destination of a pending move](credentials-name-pending-destination.md)
- [Credits went to the wrong homes](credits-follow-rows.md)
- [Dead meters without history nearly doubled the shed](dead-meters-without-history.md)
- [Devices held a cancelled event for over 60 s after every node had restarted](slow-cancel-after-restart.md)
- [Devices of an import that a restored center lacked stayed curtailed, and could not be imported again](restored-center-lacks-imported-devices.md)
- [Devices that a postponed event had begun to curtail stayed controls of another](postponed-event-spoils-controls.md)
- [Devices that had returned counted as commanded](returned-devices-count-as-commanded.md)
- [Devices that never began were charged an event and a rest](unstarted-devices-are-charged.md)
- [Devices with an inherited duration limit all ended in one second](inherited-limits-end-at-once.md)
- [ERCOT's ratio came from the few members that had the adjustment period](unbounded-ratio-of-few-members.md)
- [Each poll fetched two tokens](openadr-token-per-poll.md)
- [Each region of a feeder got its whole limit](feeder-limit-counts-in-each-region.md)
- [Each region used the whole limit of a shared feeder](feeder-limit-divided-only-at-creation.md)
- [Empty cells and single directions erased, revived, hid or invented premises readings](channels-combine-wrongly.md)
- [Ending a standing OpenADR event at 0 refused its dispatches for 7 days](idle-end-blocks-standing-event.md)
- [Entries of 44df8a5a replayed to another state](version-5-changed-in-place.md)
- [Events that a wrong time finished stayed active, and took a later event's shed](time-reset-leaves-events.md)
- [Exemptions waited behind unrelated imports](exemption-waits-behind-unrelated-import.md)
- [Failed seeds of the deterministic simulation](open-seeds.md)
- [False event states and reasons in the console](console-false-event-states.md)
- [False statements about exemptions, homes and results](console-false-records.md)
- [Feeder excesses were understated, and cut to ten](feeder-excesses-understated.md)
- [Groups of two vendors with one name count as one](group-name-shared-by-vendors.md)
- [Healthy thermostats raised the alarm for dead meters after an outage](dead-meter-alarm-after-outage.md)
- [Homes in two regions lowered a premises total](two-region-homes-lower-premises-total.md)
- [Homes under `Account` and a life-support code under `LSE` were ignored](home-column-under-another-name.md)
- [Idle connections keep a vendor from polling](vtn-idle-connections-block-polls.md)
- [Imports and corrections missed the region that an offline device obeyed](files-miss-forwarded-readings.md)
- [Imports do not bind their idempotency key](import-ignores-idempotency-key.md)
- [Interrupted snapshot transfers left partial copies](partial-snapshot-copies.md)
- [Keys, lost input and labels in the console](console-keys-and-lost-input.md)
- [Large OpenADR events delayed a cancel](openadr-documents-delay-cancel.md)
- [Large exemptions that waited for a region made others fail with status 429](waiting-exemptions-exhaust-body-budget.md)
- [Large requests filled the log ahead of a cancel](large-requests-delay-cancel.md)
- [MQTT packets before the CONNACK were dropped when the client closed](early-mqtt-packets-dropped-at-close.md)
- [Market settlements had their own rules for readings](market-second-baseline.md)
- [Meters that failed during an event raised no alarm](dead-meter-alarm-needs-new-leader.md)
- [Missing controls widened the interval in proportion to the shed](missing-controls-widen-by-shed.md)
- [Missing device readings moved a home's premises energy to another program](premises-split-counts-missing-as-zero.md)
- [More than 2 GiB of identifiers stopped every center node](identifiers-above-2-gib-stop-every-replica.md)
- [Moved devices dropped their readings behind a full outbox](full-outbox-drops-readings.md)
- [No cancel reached a region that only the center's leader could not reach](center-leader-without-route.md)
- [No event credited the interval of a move in which the new region curtailed](interval-of-move-unpaid.md)
- [No event reports the ramp in the interval of a move or a removal](ramp-of-move-unreported.md)
- [No metric counted the hello of an unknown device](unknown-hello-not-counted.md)
- [No report counted the water heaters that a curtailment left too cold](comfort-crossings-not-counted.md)
- [Nodes that could not serve reported ready](ready-without-serving.md)
- [Odd text gets a wrong status](odd-text-wrong-status.md)
- [On slow disks no election ended, and a handover left the site without a leader](no-election-on-slow-disks.md)
- [One center node's full disk failed every device import](full-disk-fails-import.md)
- [One device halts a node with two datagrams](probe-before-sync-halts-node.md)
- [One dispatcher exceeded the approval threshold](threshold-misses-held-devices.md)
- [One flipped bit on one node spread to the other nodes and to the archive](damaged-files-spread-by-copies.md)
- [One flipped bit stopped another node, exhausted the heap, or blocked backups](one-flipped-bit.md)
- [One idle charger appended to the readings log without end](dropped-registers-estimated-without-end.md)
- [One import during a rotation of the device secret blocked a region's exemptions](leader-without-new-device-secret.md)
- [One large request blocked a region's deliveries](large-request-blocks-delivery.md)
- [One missing reading multiplied a market settlement by 30](market-group-has-own-ratio.md)
- [One node with another reading interval stopped every voter](other-interval-stops-every-voter.md)
- [One paused or corrupt node stopped a region's backup](backup-depends-on-one-node.md)
- [One slow flush kept a stalled leader for good](slow-flush-blocks-handover.md)
- [One voter with a low disk stored none of its devices' readings](one-low-disk-refuses-readings.md)
- [Opt-outs for one event were never freed](event-opt-outs-never-freed.md)
- [Other spellings of a home dropped its exemption](second-spelling-of-home.md)
- [Periodic uploads were taken for an outage, and a backlog in parts was not](uploads-without-status.md)
- [Permitted requests exhaust a center node's heap](requests-exhaust-heap.md)
- [Premises energy went to a program without a curtailed device](premises-energy-pays-untreated-program.md)
- [Premises readings do not follow a home to another region (open)](premises-readings-stay-after-move.md)
- [Rare sequences of removals, moves and restores left a reading unused, or a device that ignores its region](rare-seeds-on-ownership.md)
- [Read barriers over 200 ms stopped all curtailments](slow-barriers-stop-curtailments.md)
- [Readings filled all voters' disks, and a shorter retention freed nothing](readings-fill-every-disk.md)
- [Readings of 5 minutes were dropped or mixed, with exit status 0](short-intervals-dropped.md)
- [Readings were still throttled if only some fsyncs were slow](variable-fsync-throttles-readings.md)
- [Rebalancing drained a region's share](rebalancing-drains-region.md)
- [Repetitions kept a node overloaded, and it dropped the requests of devices that awaited a cancel](repetitions-sustain-overload.md)
- [Replacements took the shed to 135-142% of its target](replacements-overshoot.md)
- [Replacing the authority disconnected every connector process](authority-rotation-disconnects-connectors.md)
- [Replaying another principal's idempotency key discloses secrets](replay-by-another-principal.md)
- [Requests for the API description and metrics delayed a cancel](node-routes-delay-cancel.md)
- [Rests, start counts and capacities were wrong after a second change](rest-and-start-count-after-changes.md)
- [Result requests hung if only the readings log's leader had no route to the center](readings-leader-without-route.md)
- [Result rows told the role `settlement` who is exempt](result-rows-name-exemptions.md)
- [Rounding qualified a model that never ends a profile, and failed a correct one](register-noise-qualifies-charger.md)
- [Rows above the header were skipped as titles](rows-above-the-header.md)
- [Scenarios dropped promises, and limits were loosened after failures](scenarios-drop-promises.md)
- [Scheduled events each got a feeder's whole limit](scheduled-events-each-get-a-feeders-limit.md)
- [Scheduled events showed capacity that they would not have](scheduled-events-share-capacity.md)
- [Sealing a large event delayed another event's cancel](seal-delays-cancel.md)
- [Shortening a shed from "now" just after its end shed again](late-shortening-sheds-again.md)
- [Sites of two releases talked to each other during the upgrade](releases-not-cut-off-in-upgrade.md)
- [Some medical flags of a device file were ignored](medical-flag-names.md)
- [Some values in a log entry stopped every replica](boundary-values-stop-replicas.md)
- [Status counts released groups, and omits renewed devices](vendor-status-misstates-shed.md)
- [Stray quotes and a surplus separator hid a home of a medical list](stray-quotes-with-surplus-separator.md)
- [Stray quotes hid a home in a list with spaces](stray-quotes-in-a-padded-list.md)
- [Telemetry counted curtailed devices as available](available-counts-curtailed-devices.md)
- [Telemetry counted devices as available before they had returned](available-counts-returning-devices.md)
- [Telemetry showed a shed while no device was online](offline-slow-meter-counts-as-reporting.md)
- [The 95% interval ignored what long rows hold outside the window](long-rows-outside-interval.md)
- [The CLI reported "nothing changed" after an attempt of unknown outcome](rejection-after-unknown-attempt.md)
- [The CLI threw against a center of 0.1.0](client-fails-on-earlier-center.md)
- [The OpenADR report of a lost event reached up to the rebuild](lost-event-stretches-openadr-report.md)
- [The OpenADR server curtailed renamed groups under their former names](renamed-groups-curtail-exempt-home.md)
- [The agent's MQTT backoff delays a cancel](mqtt-backoff-delays-cancel.md)
- [The approver's review of an amend lacked its author's critical warnings](approver-review-omits-region-warnings.md)
- [The archive assumed more of S3 than its reference says](s3-listings-clocks-and-conflicts.md)
- [The audit log omitted devices, and requests for a regional result](audit-log-omits-devices.md)
- [The audit log showed a rejected request as done](audit-log-shows-held-request-as-done.md)
- [The audit passed exports with added rows](audit-accepts-added-rows.md)
- [The black-box test took forwarded readings for lost ones](black-box-misses-forwarded-readings.md)
- [The capacity guard guessed which held devices a quote omits](openadr-guard-guesses-held-devices.md)
- [The capacity guard passed a replacement on capacity that it did not have](openadr-guard-counts-other-devices.md)
- [The capacity guard refused a postponement and a decrease](openadr-guard-refuses-reduction.md)
- [The capacity guard refused a postponement into the devices' rest](openadr-guard-refuses-postponement-into-rest.md)
- [The center's audit log lacked the reason of a region's action](audit-lacks-regional-reason.md)
- [The console acknowledged a medical list in green, and did not name most lines that protect nobody](medical-list-green-with-unprotected-lines.md)
- [The console and the CLI stated what they did not know](console-states-the-unknown.md)
- [The console called a pending medical list acknowledged](console-acknowledges-pending-import.md)
- [The console dispatched other regions and times than it confirmed](console-dispatch-differs-from-confirmation.md)
- [The console kept old notices, hid earnings, and gave a home's shed to each device](console-stale-records.md)
- [The console lost track of an unanswered dispatch](console-loses-unanswered-request.md)
- [The console showed the peak, and amended another step](console-amends-another-step.md)
- [The console's errors were out of view, or named nothing that the user could do](console-errors-out-of-view.md)
- [The console's reviews and pages misdescribed events](console-reviews-differ-from-events.md)
- [The console's total margin understated a bias that the regions share](summed-margin-hides-shared-bias.md)
- [The deletion of an often replaced OpenADR event stopped every center node](openadr-delete-exhausts-heap.md)
- [The device protocol did not say that a postponement stops a running curtailment](protocol-omits-postponement.md)
- [The earlier of two overlapping changes of method could settle an event](overlapping-method-changes.md)
- [The example device misplaced energy after a sleep](example-device-sleep.md)
- [The example device never uploads a long backlog](example-device-backlog-loop.md)
- [The feed announced a cancel that had not arrived](feed-announces-pending-changes.md)
- [The feed announced a start without a shed, a late end, and homes that were enrolled later](feed-announces-wrong-changes.md)
- [The feed listed a device under the home that it had at the time of the read](feed-lists-present-home.md)
- [The feed said that a cancelled event had ended](feed-ends-cancelled-event.md)
- [The first upgraded voter stopped the other nodes of a site of 44df8a5a](single-upgraded-voter-stops-44df8a5a.md)
- [The guard on the target ignored the previewed capacity](guard-ignores-previewed-capacity.md)
- [The interval of a move was unpaid if its reading reached the former region, or after two moves](ceded-reading-stays-at-source.md)
- [The last message of a long charge closed the connection at each attempt](long-charge-closes-connection.md)
- [The live interval missed the true shed](live-interval-too-narrow.md)
- [The manual lacked a step of a restore on new hosts, and of going back to an earlier release](restore-steps-missing-from-manual.md)
- [The manual's `openssl` check rejected manifests after a rotation of the results key](openssl-check-after-key-rotation.md)
- [The measured shed was stale before a begin](stale-shed-before-a-begin.md)
- [The members of a vendor's group were inferred, and an exempt home could be curtailed with it](inferred-group-members.md)
- [The old center answers with status 500 during an upgrade](old-center-answers-500.md)
- [The only copy of old readings is lost](old-readings-lose-their-only-copy.md)
- [The performance factor lost a long row's shed in a pause](market-factor-loses-shed-in-pause.md)
- [The plan and its limits covered one occurrence](plan-covers-one-occurrence.md)
- [The preview of a narrower scope showed a share that the region did not get](preview-omits-deferred-share.md)
- [The procedure for a damaged record fails for a control log](damaged-record-procedure-fails.md)
- [The proof of a moved device showed only one of its rows](proof-of-moved-device.md)
- [The ramp-out of an event that another follows was too small](ramp-out-before-next-event.md)
- [The rebalancer waited for a cut-off region that had no part in the move](rebalancer-waits-for-unrelated-region.md)
- [The recovery from disk copies credited shed twice](disk-copy-credits-twice.md)
- [The replacements of one event took quadratic memory](openadr-replaced-ids-quadratic.md)
- [The replay of a refused home exemption got 422 at a region](refused-home-exemption-replay.md)
- [The result of a long or postponed event stopped a region](long-event-result-exhausts-heap.md)
- [The simulation did not find several fixes when they were reverted](simulation-misses-reverted-fixes.md)
- [The simulation rejected two legal histories of a moved device's readings](simulation-rejects-legal-readings.md)
- [The simulation's check of the rest between events had no case](simulation-never-checked-a-rest.md)
- [The simulation's models excused real bugs](model-exceptions.md)
- [The simulator reported violations of P4 that no server committed](false-violations-over-mqtt.md)
- [The simulator's reported lag omitted unread input](simulator-lag-omits-unread-input.md)
- [The status of the archive fails on a bundle, and trusts the writer's clock](archive-status-misreports.md)
- [The suffix `utc` was read as local time](lowercase-utc.md)
- [The upgrade curtailed exempt homes that 44df8a5a had protected](upgrade-window-curtails-exempt-home.md)
- [The upgrade from 0.1.0 made a cell's replicas diverge](upgrade-diverges-replicas.md)
- [The upgrade from f5ea7f3c began to curtail unmetered devices](upgrade-curtails-unmetered-devices.md)
- [The upgrade stops a center whose earlier restore kept `center_rolled_back`](upgrade-keeps-stale-center-rollback.md)
- [Three meter formats were misread](meter-formats-misread.md)
- [Through an MQTT connector, a sync without a majority got no answer](relayed-sync-gets-no-answer.md)
- [Tomorrow's preview omitted the devices that rest today](day-ahead-preview.md)
- [Two devices on lossy links were sent no cancel for 200 s](no-cancel-on-lossy-link.md)
- [Two regions credited one revenue meter](revenue-meter-counts-twice.md)
- [Two regions stored the interval of a move, though neither credited it](ceded-copy-precedes-adoption.md)
- [Two stray quotes dropped the rows between them](stray-quotes-join-rows.md)
- [Uncommitted entries under an installed snapshot were replicated as committed](uncommitted-entries-under-snapshot.md)
- [Vanished clients and clients without a token lock others out](vanished-clients-hold-permits.md)
- [What a device shed after it was moved offline was paid to nobody](moved-offline-device-unpaid.md)
- [What an offline device shed after a cancel was not paid](overrun-unpaid.md)
- [`--device-file` ignored the file's homes](device-file-ignores-homes.md)
- [`accept-data-loss` as root left a file that the node could not delete](offline-action-owned-by-root.md)
- [`backup restore` takes any archive for newer, and any empty directory for a lost one](backup-restore-prefers-older-archive.md)
- [`backup verify` accepted a backup that lacked a log](backup-verify-missing-log.md)
- [`baseline compute` used another rule than a cluster](baseline-command-overpays.md)
- [`cluster status --wait` fails before its timeout](status-wait-fails-early.md)
- [`device export --region North` wrote an empty file](unknown-region-exports-nothing.md)
- [`device show` contradicted the device](device-show-contradicts-device.md)
- [`device show` gave a shorter event's end to a device that never received it](until-ignores-displaced-lease.md)
- [`device show` listed no exemptions during a move](device-show-omits-exemptions.md)
- [`device show` named too early an end for an offline device after a rebuild](status-omits-unknown-lease.md)
- [`device show` omitted the lease from a lost cell or a former region](unknown-lease-not-shown.md)
- [`event amend --end 23:30` extended an overnight event by a day](amended-end-on-wrong-day.md)
- [`history check` ignored a shortened event on real processes](history-lacks-requested-end.md)
- [`history check` passed late releases](history-check-passes-late-release.md)
- [`history check` skipped controls, shared and moved devices, and gaps in a chain](history-check-skips-rows.md)
- [`reduced_holdout` ignored the inner part of a divided stratum](reduced-holdout-of-divided-stratum.md)
- [`results diff` listed a change without a cause](change-without-cause.md)
- [`token list` failed permanently after a restore](token-list-after-restore.md)
