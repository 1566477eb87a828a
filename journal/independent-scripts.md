# The scripts of the independent tests of 0.2.0

Independent tests of 0.2.0 left 177 scripts, which run real processes. Each shows one bug, or one promise that held. They are not part of the project, which has its own test for each fix.
All passed, beside other load. Those on replication and on one impaired node ran three times, of which two were concurrent.

`cli/src/test/fixtures/check-upgrade.sh` also passed once at a889b3c2 for each of 36f9b54, 39bdb798 and f594c82f.

## After the redesigns

There are now 207 scripts. At 44df8a5a, on a machine with a load average of 150 to 400, 193 passed unchanged at the first attempt. The other 14:

| Script | Cause | Outcome |
|---|---|---|
| `core/late_amend_revives_event`, `connectors/openadr_deleted_event_dispatched` | A port was in use at the start | Both passed unchanged |
| `results/method_change_after_retention` | We allowed 20 minutes, and it needs up to 35 | It passed unchanged, in 2,002 s |
| `payments/move_before_cancelled_event_unpaid`, `move_interval_paid_wrongly`, `restored_source_after_cancel_pays_once`, `restored_source_pays_move_twice` | A destination can no longer curtail in the interval of the move | [Replaced](ownership-periods.md#replaced-checks) |
| `payments/split_row_near_move`, `results/moved_device_keeps_old_meter_range` | Long rows stay whole, and `--owner-region` is gone | Replaced there too. The second passes without the option |
| `results/import_counts_conflicting_row` | A half hour within an hourly row is no conflict any more, but part of a finer series | `ReadingsCommandTest.reportsAConflictWithARowThatCrossesAPartitionBoundary` has the script's cause. It is less strict in one respect: that half hour is reported as counted, a [known issue](../docs/known-issues.md) |
| `environment/unrelated_columns_refuse_file` | One address can also be read as a row | It passes if it expects the message, and then imports with the row count. `CsvReaderTest.refusesAQuotedValueThatContainsRows` and `readsAQuotedValueOfSeveralLinesWithTheExpectedRowCount` |
| `inputs/openadr_deleted_event_resumes` | A gap now has a restore window, and a cut-off region runs its logged steps itself | It passes with a window of 1 s and a link that heals within the gap: no device curtails, and the only event is cancelled. `PollingTest.cancelsAnEventThatIsDeletedInAGap` |
| `consensus/election_skips_joint_consensus` | The leader now adds a running node itself, before the script's cut | It passes if the cut precedes the node's start. `MembershipTest.replacesVoterInStepsOfOneVoter` |
| `operations/upgrade_diverges_replicas` | It lacks the upgrade's new step | It passes with an archive location and new bundles. `check-upgrade.sh` compares the replicas' snapshots |

`dispatch/battery_command_has_no_power_limit` reads a page of the manual, and needs its new path since that commit.

Each of the 16 sample files is imported, or refused with its line and cause. The exception was a home's only reading, of 60 s: the message did not say that short values must fill an interval. It does now.

## At 3cc6815f

We ran 201 scripts again, six of them adapted as above, at a load average of 200 to 350. The other six have replacements, of which `fault-tests/moved_payments.py` ran too, and passed. 194 passed at the first attempt.

| Script | Outcome |
|---|---|
| `dispatch/cancel_ramp_cut_by_lease`, `offline_before_start_overshoots` | A port was in use. Both passed when repeated |
| `results/method_change_after_retention` | The same port. It passed when repeated |
| `operations/reset_time_credits_finished_event`, `connectors/moved_agent_forgets_its_region` | A site was not ready in time. Both passed when repeated. We did not trace that, and suspect the load |
| `payments/preview_ignores_duration_limit` | **Failed twice.** 12 s before a limit of 90 s, the shed of 35 devices is at 80% for one round of 1 s, where 85% is required. Sampled ten times as often in one more run each, the dip was to 88%, and to 91% at 44df8a5a. So it is not new, but may be deeper. Its cause is not traced |
| `growth/finished_events_keep_latency_and_heap_flat` | **Failed once,** and was not repeated. After 2,000 events a device's status took 1.66 times as long, where 1.5 is allowed. At 44df8a5a it was 1.40. A device's history has no pages |

## At afe9ece3

There are 338 scripts. At a load average of 80 to 300, 316 passed with their set-ups and assertions unchanged. The chargers' scripts ran with a model that ranks profiles by purpose,
answers `GetCompositeSchedule` and starts its transaction. Two of the 316 lacked a verdict at first.
`results/method_change_after_retention` needs more than the 25 minutes that we allowed. `storage/corrupt_manifest_loses_records` could not make its damaged node the leader in one run of three; we did not trace that. The other 22:

| Script | Cause | Outcome |
|---|---|---|
| `season/revision_explained_as_conflict` | **A [bug](bugs/revision-listed-as-conflict.md)** that was neither fixed nor listed | It passes unchanged with the fix |
| `results/import_counts_conflicting_row` | **A [bug](bugs/hidden-row-reported-as-counted.md)** that was listed | It passes unchanged at 6516ec9a |
| `payments/move_before_cancelled_event_unpaid`, `move_interval_paid_wrongly`, `split_row_near_move` | A destination cannot curtail in the interval of a move, and long rows stay whole | `fault-tests/moved_payments.py` passed, with 61 intervals of moved devices. It has each of their groups of devices, and requires the one payer or the exact energy as they did |
| `payments/restored_source_pays_move_twice`, `restored_source_after_cancel_pays_once` | The same, and the parameter `region` is gone | Both pass if the destination curtails from the move's `effective_at`. The restore now takes the archive's newer log, so the restored source knows of the move |
| `connectors/openadr_operator_amend_outlasts_step` | It requires that the next step undoes an operator's earlier end, which was [a bug](bugs/amend-changes-more-than-it-names.md) | It passes with that one **expectation reversed**, as in `AmendmentTest.runsNoStepAfterAnOperatorsEarlierEnd` |
| `environment/unrelated_columns_refuse_file` | One address can also be read as a row | It passes if it **expects that message**, and then imports with the row count |
| `dispatch/rebalancing_drains_a_region`, `overload/faulty_meter_readings` | The guard on a target now uses the forecast capacity: 0.408 MW for a target of 1.080, and 0.677 for 1.397 | Both pass with `confirm` |
| `ledger/home_energy_omits_unread_meter` | A home's second meter needs a start | It passes with one |
| `operations/backup_of_disk_copy_credits_twice` | `backup restore` refuses the backup of a disk copy, which has diverged from the archive | It passes with the `archive restore` that the refusal names. We did not run `--ignore-archive`, which needs a backup of every site |
| `operations/upgrade_diverges_replicas` | It lacks a step of the upgrade | It passes with an archive location and new bundles |
| `consensus/election_skips_joint_consensus` | The leader adds a running node itself | It passes if the cut precedes the node's start |
| `inputs/openadr_deleted_event_resumes` | A gap has a restore window, and a cut-off region runs its logged steps | It passes with a window of 1 s, and a gap of 45 s within which the link heals |
| `results/moved_device_keeps_old_meter_range` | `--owner-region` is gone | It passes without the option |
| `dispatch/battery_command_has_no_power_limit`, `recovery/second_upgrade_restores_abandoned_history` | They read pages of the manual that have moved | Both pass with the new paths |
| `recovery/connector_misses_restored_nodes`, `premises_partitions_lost_in_archive_move` | The same, and each procedure has a new step | They pass with the connector's new bundle and no restart, and with `archive adopt` |
| `storage/shorter_retention_frees_no_full_disk` | Nodes now [refuse readings](bugs/readings-fill-every-disk.md) before their disks are full, and do not exit | It passes with 12 MiB above the reserve, and a refused import as its precondition |

### Review of these adaptations

Someone who made none of them compared each with its original script, by reading. The adapted copies were not kept, so the verdicts rest on the table above.

| Script | Does it still assert the promise? |
|---|---|
| `move_before_cancelled_event_unpaid`, `move_interval_paid_wrongly` | Yes. The replacement requires that the destination curtails each group, and that the obeyed event alone pays |
| `split_row_near_move` | **A changed rule.** The energy is still exact. The original requires that a region accepts a row that spans a move; the replacement requires that it is reported and counts nowhere, a [known issue](../docs/known-issues.md) |
| `restored_source_pays_move_twice`, `restored_source_after_cancel_pays_once` | The assertion, but **not the trigger:** the source now knows of the move. For one that does not, `RebuiltOwnershipTest` checks the ownership in process |
| `openadr_operator_amend_outlasts_step` | Half. An operator's target still ends at the next step. The reversal is right: the old expectation was on the list of known bugs, and curtails homes after an acknowledged end |
| `unrelated_columns_refuse_file` | Yes for its 17 columns. The address has as many values as a row, so a message that names its line is allowed |
| `rebalancing_drains_a_region`, `faulty_meter_readings` | Yes. `confirm` only passes the guard, and the bounds are unchanged. But the first then delivers 2.6 times the capacity that the guard had forecast, which is not traced |
| `home_energy_omits_unread_meter` | Yes, if the start precedes the event. Otherwise no row would be missing, and the script would fail |
| `backup_of_disk_copy_credits_twice` | **No.** `archive restore` does not use the copy, so the bound cannot fail. The fix and its tests [went with the procedure](archive.md) in a857c13c, and the manual now forbids starting a site from copies. A copy's backup with `--ignore-archive` [does credit twice](#a-return-to-a-backup-of-disk-copies) |
| `upgrade_diverges_replicas`, `moved_device_keeps_old_meter_range`, `battery_command_has_no_power_limit`, `second_upgrade_restores_abandoned_history` | Yes. Only the set-up or a path changed |
| `election_skips_joint_consensus` | Yes. It still requires that the change has begun, that the leader has stepped down and that the vote is stored |
| `openadr_deleted_event_resumes` | Yes, for a link that heals within the gap. A region that is still cut off resumes the deleted event, as P9 says |
| `connector_misses_restored_nodes` | Yes, and stricter without the restart |
| `premises_partitions_lost_in_archive_move` | Yes, if `archive status --verify` passes. Otherwise the script returns before its check, and the table does not say which occurred |
| `shorter_retention_frees_no_full_disk` | Yes, for disks that readings fill. A disk that is already full must be enlarged, so the runbook promises less than the script did |

### A return to a backup of disk copies

At 4ddd67fe, we gave `backup_of_disk_copy_credits_twice` its trigger back. Both sites' disks are copied during the event LONG. EMERGENCY then takes LONG's devices, and publishes its result.
Both sites are lost, started from the copies, backed up, and restored with `backup restore --ignore-archive`. The readings are imported again. The control takes an ordinary backup at the time of the copy. Each ran once.

| Backup | LONG's verified Wh | LONG's true Wh | LONG's window ends at | `lost_period` |
|---|---|---|---|---|
| Of the copies | 2,008 | 1,373 | The start of the copies, which cancel their events | Absent |
| Ordinary | 2,053 | 1,455 | The rebuild | From the backup on |

**Both exceed the script's bound of 115%,** since LONG is credited for intervals that EMERGENCY's result had credited. So the copies are not the cause, and the deleted fix, which dated the gap from the copy, would not remove it.
By reading, an interrupted event pays its commands until the rebuild, and excludes only the periods of the lost results that the center lists. `--ignore-archive` returns the center to the backup too, so it lists none.
The restored ledger has each interval once. A home is paid twice if billing had paid the lost event, and `payment reconcile` runs with `--overpayments keep`; we did not run that step.

The copies add one error: no `lost_period` warns of the gap, because `backup create` accepts a site that has been rolled back. The manual forbids starting a site from copies.

We changed nothing. Crediting no interval of the gap would leave the devices that obeyed unpaid, in every return to a backup. The archive's list of results would settle it, but `--ignore-archive` exists for a lost archive.

## At a889b3c2

| Script | Commit | Runs that passed |
|---|---|---|
| `connectors/example_device_backlog_loop` | a889b3c2 | 1 of 1 |
| `connectors/moved_agent_forgets_its_region` | a889b3c2 | 1 of 1 |
| `connectors/moved_agent_redirect_livelock` | a889b3c2 | 1 of 1 |
| `connectors/mqtt_agent_slow_return` | a889b3c2 | 1 of 1 |
| `connectors/openadr_cancel_not_final` | a889b3c2 | 1 of 1 |
| `connectors/openadr_decrease_refused_after_gap` | a889b3c2 | 1 of 1 |
| `connectors/openadr_deleted_event_dispatched` | a889b3c2 | 1 of 1 |
| `connectors/openadr_extension_lost_but_acknowledged` | a889b3c2 | 1 of 1 |
| `connectors/openadr_operator_amend_outlasts_step` | a889b3c2 | 1 of 1 |
| `connectors/openadr_overflow_blocks_poll` | a889b3c2 | 1 of 1 |
| `connectors/openadr_polled_extension_lost_silently` | a889b3c2 | 1 of 1 |
| `connectors/openadr_replacement_loses_resting_devices` | a889b3c2 | 1 of 1 |
| `connectors/openadr_replacement_refused_for_own_load` | a889b3c2 | 1 of 1 |
| `connectors/openadr_steps_starve_polled_cancel` | a889b3c2 | 1 of 1 |
| `connectors/openadr_zero_step_skips_restore_window` | a889b3c2 | 1 of 1 |
| `connectors/probe_before_sync_halts_node` | a889b3c2 | 1 of 1 |
| `connectors/ramp_prolongs_cancelled_event` | a889b3c2 | 1 of 1 |
| `connectors/revoked_key_stores_reading` | a889b3c2 | 1 of 1 |
| `connectors/valid_key_refused_as_certain` | a889b3c2 | 1 of 1 |
| `consensus/audit_page_exceeds_response_limit` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/corrupt_segment_exhausts_leader_heap` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/election_skips_joint_consensus` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/emptied_former_sole_voter_elects_itself` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/emptied_one_of_two_voters_never_recovers` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/emptied_voter_exits_after_snapshot` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/failed_add_detaches_non_voter` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/former_leader_catches_up_slowly` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/interrupted_transfers_fill_disk` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/old_disk_of_former_sole_voter` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/removed_opt_outs_block_move` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `consensus/stale_snapshot_chunk_reverts_members` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/center_leader_without_route` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/corrupt_membership_file_spreads` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/down_follower_blocks_snapshots` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/large_move_blocks_delivery` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/late_amend_revives_event` | a889b3c2 | 1 of 1 |
| `core/leader_without_clock_stops_rounds` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/local_exemption_blocks_delivery` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/log_ends_before_snapshot` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/season_count_survives_transfer` | a889b3c2 | 1 of 1 |
| `core/slow_leader_disk_stops_cell` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/uncommitted_entries_curtail_exempt_device` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `core/uncommitted_entries_replicated` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `dispatch/advanced_season_start_never_resets` | a889b3c2 | 1 of 1 |
| `dispatch/battery_command_has_no_power_limit` | a889b3c2 | 1 of 1 |
| `dispatch/bulk_release_overshoots` | a889b3c2 | 1 of 1 |
| `dispatch/cancel_ramp_cut_by_lease` | a889b3c2 | 1 of 1 |
| `dispatch/cancel_ramp_drops_duration_limit` | a889b3c2 | 1 of 1 |
| `dispatch/cancelled_scheduled_event_locks_out_devices` | a889b3c2 | 1 of 1 |
| `dispatch/day_ahead_preview_uses_present_eligibility` | a889b3c2 | 1 of 1 |
| `dispatch/device_show_stale_start` | a889b3c2 | 1 of 1 |
| `dispatch/device_show_wrong_action` | a889b3c2 | 1 of 1 |
| `dispatch/displaced_shed_counts_for_no_event` | a889b3c2 | 1 of 1 |
| `dispatch/empty_start_dispatches_now` | a889b3c2 | 1 of 1 |
| `dispatch/feeder_of_cut_off_region_accepted` | a889b3c2 | 1 of 1 |
| `dispatch/inherited_limit_ends_at_once` | a889b3c2 | 1 of 1 |
| `dispatch/large_decrease_curtails_again` | a889b3c2 | 1 of 1 |
| `dispatch/local_ramp_cancel_listed_as_finished` | a889b3c2 | 1 of 1 |
| `dispatch/medical_import_lost_to_local_removal` | a889b3c2 | 1 of 1 |
| `dispatch/move_before_start_is_charged` | a889b3c2 | 1 of 1 |
| `dispatch/offline_before_start_overshoots` | a889b3c2 | 1 of 1 |
| `dispatch/offline_region_keeps_share_without_shortfall` | a889b3c2 | 1 of 1 |
| `dispatch/past_season_start_erases_counts` | a889b3c2 | 1 of 1 |
| `dispatch/ramp_cancel_charges_unstarted_devices` | a889b3c2 | 1 of 1 |
| `dispatch/ramp_until_is_wrong` | a889b3c2 | 1 of 1 |
| `dispatch/rebalancing_drains_a_region` | a889b3c2 | 1 of 1 |
| `dispatch/scheduled_event_stops_running_shed` | a889b3c2 | 1 of 1 |
| `dispatch/second_spelling_of_removed_home` | a889b3c2 | 1 of 1 |
| `dispatch/small_event_cycles_through_devices` | a889b3c2 | 1 of 1 |
| `dispatch/type_change_keeps_comfort_limit` | a889b3c2 | 1 of 1 |
| `dispatch/unstarted_displacement_starts_rest` | a889b3c2 | 1 of 1 |
| `history/curtailed_device_shown_as_normal` | a889b3c2 | 1 of 1 |
| `history/displaced_offline_device_unpaid` | a889b3c2 | 1 of 1 |
| `history/import_into_exempt_home` | a889b3c2 | 1 of 1 |
| `history/lagging_node_counts_reading_twice` | a889b3c2 | 1 of 1 |
| `history/move_restarts_duration_limit` | a889b3c2 | 1 of 1 |
| `history/mqtt_backoff_delays_cancel` | a889b3c2 | 1 of 1 |
| `history/mqtt_false_cancel_violations` | a889b3c2 | 1 of 1 |
| `history/mqtt_slow_reader_after_cancel` | a889b3c2 | 1 of 1 |
| `history/no_election_after_healed_partition` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `history/reenrollment_during_removal` | a889b3c2 | 1 of 1 |
| `history/regional_refusal_is_not_final` | a889b3c2 | 1 of 1 |
| `history/revoked_token_on_lagging_node` | a889b3c2 | 1 of 1 |
| `history/scheduled_event_idles_running_devices` | a889b3c2 | 1 of 1 |
| `history/season_count_survives_reenrollment` | a889b3c2 | 1 of 1 |
| `inputs/csv_quoted_header` | a889b3c2 | 1 of 1 |
| `inputs/exempt_file_ignores_homes` | a889b3c2 | 1 of 1 |
| `inputs/home_id_number_format` | a889b3c2 | 1 of 1 |
| `inputs/medical_far_future_end` | a889b3c2 | 1 of 1 |
| `inputs/mqtt_opt_out_without_counter` | a889b3c2 | 1 of 1 |
| `inputs/openadr_amend_to_zero` | a889b3c2 | 1 of 1 |
| `inputs/openadr_cancel_default_duration` | a889b3c2 | 1 of 1 |
| `inputs/openadr_deleted_event_resumes` | a889b3c2 | 1 of 1 |
| `inputs/openadr_grant_race` | a889b3c2 | 1 of 1 |
| `inputs/openadr_grants_404` | a889b3c2 | 1 of 1 |
| `inputs/openadr_long_list` | a889b3c2 | 1 of 1 |
| `inputs/openadr_reused_id` | a889b3c2 | 1 of 1 |
| `inputs/openadr_token_per_poll` | a889b3c2 | 1 of 1 |
| `inputs/openadr_unused_field` | a889b3c2 | 1 of 1 |
| `inputs/raft_vote_during_append` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `inputs/readings_lowercase_utc` | a889b3c2 | 1 of 1 |
| `inputs/readings_skipped_hour` | a889b3c2 | 1 of 1 |
| `inputs/regional_exemption_entry_size` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `interoperability/example_device` | 00165b80 | 1 of 1 |
| `interoperability/ipv6_host` | 00165b80 | 1 of 1 |
| `interoperability/long_node_list` | 00165b80 | 1 of 1 |
| `interoperability/mqtt_login_before_catch_up` | 00165b80 | 1 of 1 |
| `interoperability/net_export_baseline` | 00165b80 | 1 of 1 |
| `interoperability/openadr_default_duration` | 00165b80 | 1 of 1 |
| `interoperability/openadr_open_ended` | 00165b80 | 1 of 1 |
| `interoperability/openadr_target_hiding` | 00165b80 | 1 of 1 |
| `interoperability/overlap_small_scope` | 00165b80 | 1 of 1 |
| `interoperability/power_outlier` | 00165b80 | 1 of 1 |
| `interoperability/protocol_conformance` | 00165b80 | 1 of 1 |
| `interoperability/replaced_device_opt_out` | 00165b80 | 1 of 1 |
| `interoperability/torn_log_tail` | 00165b80 | 1 of 1 |
| `interoperability/udp_reply_source_address` | 00165b80 | 1 of 1 |
| `operations/backup_hangs_while_node_is_down` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `operations/backup_of_disk_copy_credits_twice` | a889b3c2 | 1 of 1 |
| `operations/backup_waits_for_paused_node` | a889b3c2 | 1 of 1 |
| `operations/cancelled_event_runs_after_double_loss` | a889b3c2 | 1 of 1 |
| `operations/empty_cell_acknowledges_cancel_all` | a889b3c2 | 1 of 1 |
| `operations/empty_cell_refuses_valid_keys` | a889b3c2 | 1 of 1 |
| `operations/new_node_leads_without_observations` | a889b3c2 | 1 of 1 |
| `operations/non_voter_ready_without_leader` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `operations/reset_time_credits_finished_event` | a889b3c2 | 1 of 1 |
| `operations/reset_time_leaves_finished_events_active` | a889b3c2 | 1 of 1 |
| `operations/reset_time_loses_local_exemption` | a889b3c2 | 1 of 1 |
| `operations/revoked_token_in_restored_cell` | a889b3c2 | 1 of 1 |
| `operations/token_list_fails_after_restore` | a889b3c2 | 1 of 1 |
| `operations/upgrade_diverges_replicas` | a889b3c2 | 1 of 1 |
| `operations/valid_key_refused_during_rotation` | a889b3c2 | 1 of 1 |
| `overload/aborted_request_log` | 00165b80 | 1 of 1 |
| `overload/emergency_after_amend` | 00165b80 | 1 of 1 |
| `overload/emergency_behind_feeder_events` | 00165b80 | 1 of 1 |
| `overload/exemption_queue` | 00165b80 | 1 of 1 |
| `overload/faulty_meter_readings` | 00165b80 | 1 of 1 |
| `overload/idle_https_connections` | 00165b80 | 1 of 1 |
| `overload/previews_block_create` | 00165b80 | 1 of 1 |
| `promises/cell_starts_with_wrong_clocks` | 00165b80 | 1 of 1 |
| `promises/concurrent_import_reverts_columns` | 00165b80 | 1 of 1 |
| `promises/home_exemption_lost` | 00165b80 | 1 of 1 |
| `promises/late_amend_truncates_result` | 00165b80 | 1 of 1 |
| `promises/moved_device_misses_cancel` | 00165b80 | 1 of 1 |
| `promises/openadr_replacement` | 00165b80 | 1 of 1 |
| `promises/paused_center_revives_event` | 00165b80 | 1 of 1 |
| `promises/pending_changes_reordered` | 00165b80 | 1 of 1 |
| `promises/ramp_in_contaminates_controls` | 00165b80 | 1 of 1 |
| `promises/rebuild_counts_reading_twice` | 00165b80 | 1 of 1 |
| `promises/regional_removal_is_global` | 00165b80 | 1 of 1 |
| `promises/regional_version_reused` | 00165b80 | 1 of 1 |
| `promises/removed_device_readings_refused` | 00165b80 | 1 of 1 |
| `results/audit_accepts_added_rows` | a889b3c2 | 1 of 1 |
| `results/cancel_all_changes_finished_result` | a889b3c2 | 1 of 1 |
| `results/corrupt_segment_blocks_results` | 3d85541b; a889b3c2 | 3 of 3; 1 of 1 |
| `results/equal_reading_flagged_as_conflict` | a889b3c2 | 1 of 1 |
| `results/import_counts_conflicting_row` | a889b3c2 | 1 of 1 |
| `results/long_event_baseline_includes_itself` | a889b3c2 | 1 of 1 |
| `results/long_event_result_crashes_region` | a889b3c2 | 1 of 1 |
| `results/method_change_after_retention` | 00165b80 | 1 of 1 |
| `results/method_change_replay` | a889b3c2 | 1 of 1 |
| `results/moved_device_keeps_old_meter_range` | a889b3c2 | 1 of 1 |
| `results/postponed_event_result_crashes_region` | a889b3c2 | 1 of 1 |
| `results/proof_of_moved_device` | a889b3c2 | 1 of 1 |
| `results/statement_omits_event_of_its_period` | a889b3c2 | 1 of 1 |
| `stress/device_file_at_row_limit_exhausts_heap` | a889b3c2 | 1 of 1 |
| `stress/odd_text_wrong_status` | a889b3c2 | 1 of 1 |
| `stress/openadr_list_exhausts_heap` | a889b3c2 | 1 of 1 |
| `stress/openadr_nested_point_exhausts_heap` | a889b3c2 | 1 of 1 |
| `stress/replay_confirms_medical_reason` | a889b3c2 | 1 of 1 |
| `stress/replay_discloses_issued_token` | a889b3c2 | 1 of 1 |
| `stress/revoked_token_finishes_open_request` | a889b3c2 | 1 of 1 |
| `stress/searches_delay_cancel` | a889b3c2 | 1 of 1 |
| `stress/slow_exemption_bodies_exhaust_heap` | a889b3c2 | 1 of 1 |
| `stress/tokenless_connections_take_token_budget` | a889b3c2 | 1 of 1 |
| `stress/truncated_export_looks_complete` | a889b3c2 | 1 of 1 |
| `stress/vanished_clients_hold_permits` | a889b3c2 | 1 of 1 |
