# Events start, change and end while faults drawn from the seed hit every site and the fleet at once.
name: random-faults
duration_s: 480
seed: 1
device_count: 200000
feeder_count: 300
cluster: {nodes_per_region: 3, center_nodes: 3}
fleet:
  region_fractions: {north: 0.36, south: 0.30, east: 0.21, west: 0.13}
  feeder_size_sigma: 0.7
  devices_per_home_mean: 1.5
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: statistical
  device_types:
    thermostat:   {fraction: 0.55, load_kw_mean: 1.6, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    water_heater: {fraction: 0.30, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
    battery:      {fraction: 0.05, load_kw_mean: 0.0, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    ev_charger:   {fraction: 0.10, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.05}
telemetry: {interval_s: 30, history_h: 0}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 1, duration_s: {median: 30, p99: 600}}
  center_region_round_trip_ms: {north: 10, south: 20, east: 30, west: 40}
  intra_site_round_trip_ms: 1
clocks:
  device_drift_ppm_max: 200
  device_offsets:
    - {fraction: 0.95, offset_s: [-5, 5]}
    - {fraction: 0.05, offset_s: [-1800, 1800]}
  server_offset_ms_max: 100
random_faults: {start_s: 10, end_s: 400, mean_gap_s: 20}
promises: [p1, p2, p3, p4, p5, p6, p7, p8, p9, p10]
timeline:
  - {at_s: 5, action: submit_event, event_id: E1, scope: all, target_mw: 8, end_at_s: 3600, retry_until_s: 60}
  - {at_s: 50, action: amend_event, event_id: E1, target_mw: 16, retry_until_s: 80}
  - {at_s: 90, action: submit_event, event_id: E2, scope: {region: north}, target_mw: 2, end_at_s: 200, drop_response: true, retry_until_s: 120}
  - {at_s: 130, action: amend_event, event_id: E1, target_mw: 6, retry_until_s: 160}
  - {at_s: 180, action: cancel_event, event_id: E1, retry_until_s: 260}
  - {at_s: 200, action: replay_request, original_at_s: 50, repeat_count: 3}
  - {at_s: 220, action: submit_event, event_id: E3, scope: all, target_mw: 12, end_at_s: 3600, retry_until_s: 260}
  - {at_s: 290, action: request_results, event_id: E1}
  - {at_s: 330, action: cancel_event, event_id: E3, retry_until_s: 440}
  - {at_s: 350, action: read_result_versions, event_id: all}
  # The drawn faults need not cut off a region, so this does.
  - {at_s: 410, action: submit_event, event_id: E4, scope: {region: west}, target_mw: 1, end_at_s: 455, restore_window_s: 1, retry_until_s: 430}
  - {at_s: 435, action: partition_link, from: {region: west}, to: center, direction: both, duration_s: 20}
  - {at_s: 437, action: submit_event, event_id: E5, scope: {region: west}, target_mw: 1, end_at_s: 3600, expected_response: refused}
  - {at_s: 470, action: request_results, event_id: all}
