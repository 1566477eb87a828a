# A step that follows another with after_step starts when that has ended, so each request overlaps the next restart.
name: rolling-upgrade
duration_s: 1
seed: 1
device_count: 1000
feeder_count: 4
cluster:
  nodes_per_region: 3
  center_nodes: 3
  zone_count: 3
  settings:
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 1}
  exempt_fraction: 0.05
  load_model: statistical
  device_types:
    thermostat: {fraction: 0.95, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
    ev_charger: {fraction: 0.05, transports: {ocpp: 1}, load_kw_mean: 7.2, shed_kw_mean: 7.2, active_fraction: 1}
telemetry: {interval_s: 5}
network:
  device_links:
    - {class: home, fraction: 1, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}}
promises: [p1, p2, p3, p4, p6, p7, p8]
timeline:
  - at_s: 0
    action: submit_event
    event_id: stepped
    steps: [{start_at_s: 0, target_mw: 0.2}, {start_at_s: 60, target_mw: 0.3}, {start_at_s: 120, target_mw: 0.2}]
    end_at_s: 3600
    retry_until_s: 900
    expected_response: acknowledged
  - {at_s: 0, action: change_release, servers: {zone: a}, release: current, step_id: one_upgraded}
  - {at_s: 0, action: submit_event, event_id: E1, target_mw: 0.1, end_at_s: 3600, after_step: one_upgraded, retry_until_s: 900, expected_response: acknowledged, step_id: E1}
  - {at_s: 0, action: change_release, servers: {zone: b}, release: current, after_step: one_upgraded, step_id: two_upgraded}
  - {at_s: 0, action: set_exemption, devices: {curtailed_by: stepped, fraction: 0.02}, after_step: two_upgraded, retry_until_s: 900, expected_response: acknowledged}
  - {at_s: 0, action: cancel_event, event_id: E1, after_step: two_upgraded, retry_until_s: 900, expected_response: acknowledged}
  - {at_s: 0, action: finalize_upgrade, is_refusal_expected: true, after_step: two_upgraded}
  # The node that goes back then starts from snapshots that this release has written.
  - {at_s: 0, action: compare_replicas, servers: all, after_step: two_upgraded, delay_ms: 2000, step_id: compared}
  - {at_s: 0, action: change_release, servers: {zone: a}, release: previous, after_step: compared, step_id: taken_back}
  - {at_s: 0, action: submit_event, event_id: E2, target_mw: 0.1, end_at_s: 3600, after_step: compared, retry_until_s: 900, expected_response: acknowledged}
  - {at_s: 0, action: compare_replicas, servers: all, after_step: taken_back, step_id: compared_again}
  - {at_s: 0, action: change_release, servers: {zone: a}, release: current, after_step: compared_again, step_id: upgraded_again}
  - {at_s: 0, action: amend_event, event_id: E2, target_mw: 0.15, after_step: compared_again, retry_until_s: 900, expected_response: acknowledged}
  - {at_s: 0, action: change_release, servers: {zone: c}, release: current, after_step: upgraded_again, step_id: nodes_upgraded}
  - {at_s: 0, action: finalize_upgrade, is_refusal_expected: true, after_step: nodes_upgraded, step_id: refused}
  - {at_s: 0, action: change_release, servers: {connector: all}, release: current, after_step: refused, step_id: all_upgraded}
  - {at_s: 0, action: finalize_upgrade, after_step: all_upgraded, step_id: finalized}
  - {at_s: 0, action: cancel_event, event_id: E2, after_step: all_upgraded, retry_until_s: 900, expected_response: acknowledged}
  - {at_s: 0, action: cancel_event, event_id: stepped, after_step: finalized, retry_until_s: 900, expected_response: acknowledged, step_id: cancelled}
  - {at_s: 0, action: compare_replicas, servers: all, after_step: cancelled, delay_ms: 3000, step_id: compared_last}
  - {at_s: 0, action: request_results, event_id: stepped, after_step: compared_last, delay_ms: 5000, retry_until_s: 900}
