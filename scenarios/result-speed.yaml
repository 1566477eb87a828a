# The data of benchmarks/result_speed.py: an event that has no result yet, and a larger one that shares its devices and intervals.
name: result-speed
duration_s: 500
seed: 1
device_count: 1200000
feeder_count: 600
cluster:
  nodes_per_region: 3
  center_nodes: 3
  settings: {results: {provisional_delay_s: 86400}}
fleet:
  region_fractions: {north: 1.0}
  feeder_size_sigma: 0.7
  devices_per_home_mean: 1.6
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: statistical
  device_types:  # 0.32 kW per device on average.
    thermostat:   {fraction: 0.55, load_kw_mean: 1.6, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    water_heater: {fraction: 0.30, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
    battery:      {fraction: 0.05, load_kw_mean: 0.0, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    ev_charger:   {fraction: 0.10, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.05}
telemetry: {interval_s: 300, history_h: 2}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 0.1, duration_s: {median: 30, p99: 600}}
  center_region_round_trip_ms: {north: 20}
  intra_site_round_trip_ms: 4
clocks:
  device_drift_ppm_max: 200
  device_offsets:
    - {fraction: 0.95, offset_s: [-5, 5]}
    - {fraction: 0.05, offset_s: [-1800, 1800]}
  server_offset_ms_max: 100
promises: [p1, p2]
timeline:
  - {at_s: 10, action: submit_event, event_id: E1, scope: all, target_mw: 94, priority: 95, end_at_s: 3610}
  - {at_s: 110, action: cancel_event, event_id: E1}
  - {at_s: 175, action: submit_event, event_id: E2, scope: all, target_mw: 260, priority: 95, end_at_s: 3775}
  - {at_s: 240, action: cancel_event, event_id: E2}
