# The main job in the target's largest region, through its result and its payment; then a lost zone, and a power loss on every node.
name: large-region-job
duration_s: 860
seed: 1
device_count: 12000000
feeder_count: 6000
cluster: {nodes_per_region: 6, center_nodes: 3, zone_count: 3, cell_counts: {north: 5}}
fleet:
  region_fractions: {north: 1.0}
  hot_feeders:
    - {feeder_id: downtown, region: north, fleet_fraction: 0.08}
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
promises: [p1, p2, p3, p4, p5, p6, p7, p8]
timeline:
  - {at_s: 30, action: submit_event, event_id: E1, scope: all, target_mw: 940, priority: 95, end_at_s: 3630}
  - {at_s: 130, action: cancel_event, event_id: E1}
  - {at_s: 195, action: submit_event, event_id: E2, scope: all, target_mw: 2600, priority: 95, end_at_s: 3795}
  - {at_s: 260, action: cancel_event, event_id: E2}
  - {at_s: 440, action: request_results, event_id: E1}
  - {at_s: 480, action: run_payments, usd_per_kwh: 1.5, usd_per_event: 1}
  - {at_s: 560, action: submit_event, event_id: E3, scope: all, target_mw: 940, priority: 95, end_at_s: 4160, retry_until_s: 590, step_id: dispatch}
  - {at_s: 560, action: cut_server_power, servers: {zone: leader}, after_step: dispatch, delay_ms: 50, save_as: lost_zone}
  - {at_s: 622, action: cancel_event, event_id: E3, retry_until_s: 650}
  - {at_s: 635, action: restart_server, servers: lost_zone}
  - {at_s: 700, action: submit_event, event_id: E4, scope: all, target_mw: 940, priority: 95, end_at_s: 4300}
  - {at_s: 762, action: cut_server_power, servers: all}
  - {at_s: 763, action: cancel_event, event_id: E4, retry_until_s: 850}
  - {at_s: 785, action: restart_server, servers: all}
