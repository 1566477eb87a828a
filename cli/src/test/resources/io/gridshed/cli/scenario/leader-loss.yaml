name: leader-loss
duration_s: 55
seed: 1
device_count: 2000
feeder_count: 4
cluster:
  non_voters_per_region: 1
  settings:
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 1}
  exempt_fraction: 0.05
  released_firmware_fraction: 0.2
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 5}
network:
  device_links:
    - {class: home, fraction: 1, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}}
  intra_site_round_trip_ms: 1
clocks: {device_drift_ppm_max: 200, server_offset_ms_max: 100}
timeline:
  - {at_s: 0, action: submit_event, event_id: E1, target_mw: 0.6, end_at_s: 3600, retry_until_s: 55}
  - {at_s: 15, action: cut_server_power, servers: {role: leader}}
  - {at_s: 25, action: cancel_event, event_id: E1, retry_until_s: 55, expected_response: acknowledged}
  - {at_s: 55, action: request_results, event_id: E1}
