# Alert rules for the scrape job "gridshed". Each runbook is a heading of docs/tasks/runbooks.md.
groups:
  - name: gridshed
    rules:
      - alert: GridshedNodeDown
        expr: up{job="gridshed"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: a-node-is-down
      - alert: GridshedNodeNotReady
        expr: gridshed_log_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its {{ $labels.log }} log, knows no leader, or has stalled."
          runbook: a-node-is-not-ready
      - alert: GridshedLogWithoutLeader
        expr: max by (site, log) (gridshed_log_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.log }} log of {{ $labels.site }} has no leader."
          runbook: a-site-has-no-quorum
      - alert: GridshedCenterDown
        expr: absent(gridshed_log_leader{log="center"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of the center answers."
          runbook: the-center-is-down
      - alert: GridshedLateBarriers
        expr: rate(gridshed_gateway_barriers_late_total[2m]) > 0.5 * rate(gridshed_gateway_barriers_completed_total[2m])
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most read barriers of {{ $labels.instance }} miss the send window, which holds back its curtailments."
          runbook: a-node-is-overloaded
      - alert: GridshedFrequentElections
        expr: max by (site, log) (changes(gridshed_log_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.log }} log of {{ $labels.site }} keeps changing its leader."
          runbook: a-node-is-overloaded
      - alert: GridshedRegionNotReady
        expr: max by (region) (gridshed_center_region_ready) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The center cannot dispatch in {{ $labels.region }}."
          runbook: a-region-is-cut-off
      - alert: GridshedCellTooLarge
        expr: max by (cell) (gridshed_center_cell_devices) > 2500000
        labels: {severity: warning}
        annotations:
          summary: "The cell {{ $labels.cell }} has more than 2.5 million devices."
          runbook: a-cell-is-too-large
      - alert: GridshedEventUndelivered
        expr: min by (region) (gridshed_center_region_pending_events) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "An event, amend or cancel has not reached {{ $labels.region }}."
          runbook: a-region-is-cut-off
      - alert: GridshedSlowReach
        expr: max by (region, command) (increase(gridshed_reach_seconds_count[10m]) - ignoring (le) increase(gridshed_reach_seconds_bucket{le="60.0"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.command }} did not reach 95% of its online devices in {{ $labels.region }} within 60 s."
          runbook: a-command-is-slow
      - alert: GridshedRegistryChangeUndelivered
        expr: min by (region) (gridshed_center_region_pending_changes) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Exemptions or other registry changes have not reached {{ $labels.region }}."
          runbook: a-region-is-cut-off
      - alert: GridshedClockInvalid
        expr: gridshed_region_clock_valid == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no valid region time, and serves no device."
          runbook: a-clock-is-wrong
      - alert: GridshedClockOffset
        expr: abs(gridshed_region_clock_offset_seconds) > 2 and on (instance) gridshed_region_clock_valid == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from region time."
          runbook: a-clock-is-wrong
      - alert: GridshedRoundsFailing
        expr: increase(gridshed_dispatch_failed_rounds_total[2m]) > 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot commit the rounds of an event."
          runbook: a-node-is-overloaded
      - alert: GridshedCommandLimitReached
        expr: max by (region) (gridshed_dispatch_alarms{alarm="command_limit"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "An event in {{ $labels.region }} is at its limit on commanded load."
          runbook: an-event-misses-its-target
      - alert: GridshedEventAlarm
        expr: max by (region, alarm) (gridshed_dispatch_alarms{alarm!="command_limit"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An event in {{ $labels.region }} has the alarm {{ $labels.alarm }}."
          runbook: an-event-misses-its-target
      - alert: GridshedEventShortfall
        expr: max by (region) (gridshed_dispatch_shortfall_watts) > 0.05 * max by (region) (gridshed_dispatch_target_watts)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} cannot deliver its share of a running or scheduled event."
          runbook: an-event-misses-its-target
      - alert: GridshedSyncsUnavailable
        expr: rate(gridshed_gateway_syncs_unavailable_total[2m]) > 0.05 * rate(gridshed_gateway_syncs_total[2m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of device syncs."
          runbook: a-node-is-overloaded
      - alert: GridshedMessagesDropped
        expr: rate(gridshed_gateway_messages_overflowed_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The device queues of {{ $labels.instance }} overflow."
          runbook: a-node-is-overloaded
      - alert: GridshedHeapNearlyFull
        expr: min_over_time((sum by (instance) (jvm_memory_used_bytes{area="heap"}) / sum by (instance) (jvm_memory_max_bytes{area="heap"} > 0))[10m:15s]) > 0.85
        labels: {severity: warning}
        annotations:
          summary: "The heap of {{ $labels.instance }} has been over 85% full for 10 minutes."
          runbook: a-node-is-overloaded
      - alert: GridshedFileDescriptorsLow
        expr: process_files_open_files > 0.8 * process_files_max_files
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors."
          runbook: a-node-is-overloaded
      - alert: GridshedServerErrors
        expr: sum by (instance) (increase(gridshed_http_requests_seconds_count{status="500"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The API of {{ $labels.instance }} answered with status 500."
          runbook: the-api-answers-with-status-500
      - alert: GridshedOpenAdrEventRefused
        expr: gridshed_openadr_refused_events > 0 and on (instance) gridshed_log_leader == 1
        labels: {severity: critical}
        annotations:
          summary: "An event of the OpenADR server {{ $labels.server }} is not being followed."
          runbook: an-openadr-event-is-not-followed
      - alert: GridshedOpenAdrFailing
        expr: rate(gridshed_openadr_runs_total{task!="reports",result="failure"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The OpenADR task {{ $labels.task }} keeps failing on {{ $labels.instance }}."
          runbook: an-openadr-event-is-not-followed
      - alert: GridshedReadingsRefused
        expr: rate(gridshed_readings_unstorable_chunks_total[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses readings."
          runbook: readings-are-refused
      - alert: GridshedMetersDisqualified
        # Every large fleet has some faulty meters.
        expr: gridshed_meters_disqualified > 0.02 * gridshed_meters_enrolled
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Events leave out {{ $value }} devices in the region of {{ $labels.instance }} because of their meters."
          runbook: meters-are-disqualified
      - alert: GridshedBackgroundTaskFailing
        expr: increase(gridshed_task_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The task {{ $labels.task }} of {{ $labels.instance }} failed unexpectedly."
          runbook: a-background-task-fails
      - alert: GridshedArchiveLagging
        expr: max by (site, log) (gridshed_archive_lag_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.site }}/{{ $labels.log }} is {{ $value }} s behind."
          runbook: the-archive-fails
      - alert: GridshedArchiveFailing
        expr: gridshed_archive_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot archive its {{ $labels.log }} log."
          runbook: the-archive-fails
      - alert: GridshedArchivedReadingsDamaged
        expr: gridshed_archive_damaged_partitions > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found {{ $value }} damaged partitions of old readings in the archive."
          runbook: the-archive-fails
      - alert: GridshedArchiveConflict
        expr: gridshed_archive_conflict == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} runs on old disks, or was restored elsewhere."
          runbook: the-archive-fails
      - alert: GridshedDiskNearlyFull
        expr: disk_free_bytes{job="gridshed"} < 0.15 * disk_total_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} has under 15% free."
          runbook: a-disk-is-full-or-corrupt
      - alert: GridshedCertificateExpiring
        expr: gridshed_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook: a-certificate-expires
      - alert: GridshedApprovalOverridden
        expr: max(gridshed_center_approvals_overridden) > 0
        labels: {severity: critical}
        annotations:
          summary: "A dispatcher has overridden the second approver within the last 8 hours."
          runbook: an-approval-was-overridden
