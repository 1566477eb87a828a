# A quarter of the largest region's curtailed devices opt out within a minute, and the target must hold.
name: mass-opt-out
duration_s: 900
seed: 1
device_count: 5000000
feeder_count: 3000
cluster: {nodes_per_region: 3, center_nodes: 3}
fleet:
  region_fractions: {north: 0.36, south: 0.30, east: 0.21, west: 0.13}
  hot_feeders:
    - {feeder_id: downtown, region: north, fleet_fraction: 0.02}
    - {feeder_id: harbor, region: east, fleet_fraction: 0.01}
  feeder_size_sigma: 0.7
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: physical
  device_types:
    thermostat:   {fraction: 0.59}
    water_heater: {fraction: 0.30}
    battery:      {fraction: 0.01}
    ev_charger:   {fraction: 0.10}
telemetry: {interval_s: 60, history_h: 4}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  loss_burst_length_mean: 1
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 0.1, duration_s: {median: 30, p99: 600}}
  center_region_round_trip_ms: {north: 10, south: 20, east: 30, west: 40}
  intra_site_round_trip_ms: 1
clocks:
  device_drift_ppm_max: 200
  device_offsets:
    - {fraction: 0.95, offset_s: [-5, 5]}
    - {fraction: 0.05, offset_s: [-1800, 1800]}
  server_offset_ms_max: 100
behavior:
  time_factor: 6
  thermostat_override_rate_by_hour: [0.05, 0.08, 0.10]
  confirm_without_shed_fraction: 0.03
  enrolled_kw_error_by_region: {north: 1.2, west: 0.85}
promises: [p1, p2, p3, p5, p6, p7, p8]
timeline:
  - {at_s: 30, action: submit_event, event_id: E1, scope: all, target_mw: 400, start_at_s: 120, end_at_s: 720}
  - {at_s: 360, action: opt_out_locally, devices: {region: north, curtailed_by: E1, fraction: 0.25}, spread_s: 60}
  - {at_s: 870, action: request_results, event_id: E1}
