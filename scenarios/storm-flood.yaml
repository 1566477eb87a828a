# The first storm of reconnect-storm while 1% of the fleet uploads without pause. A dispatch and a cancel fall within it.
name: storm-flood
duration_s: 200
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
  load_model: statistical
  device_types:  # 0.32 kW per device on average, so 450 MW takes over 1.2M devices.
    thermostat:   {fraction: 0.55, load_kw_mean: 1.6, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    water_heater: {fraction: 0.30, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
    battery:      {fraction: 0.05, load_kw_mean: 0.0, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    ev_charger:   {fraction: 0.10, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.05}
telemetry: {interval_s: 300, history_h: 1}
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
promises: [p1, p2, p3, p4, p5, p6]
timeline:
  - {at_s: 0, action: disconnect_devices, devices: {region: north, fraction: 0.53}, mode: silent, backlog_h: 48, save_as: storm}
  - {at_s: 5, action: inject_reading_faults, devices: {fraction: 0.01}, fault: resend_continuously}
  - {at_s: 60, action: reconnect_devices, devices: storm, spread_s: 30}
  - {at_s: 70, action: cut_server_power, servers: {region: north, role: leader}}
  - {at_s: 70, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3670, retry_until_s: 100}
  - {at_s: 85, action: cancel_event, event_id: E1, retry_until_s: 115}
