# The target's whole fleet: 16 uneven regions, with 12M devices commanded if all connect.
# On one machine, each site has one node, and connected_device_count scales target_mw.
name: national-event
duration_s: 360
seed: 1
device_count: 50000000
connected_device_count: 5000000
feeder_count: 25000
cluster: {nodes_per_region: 1, center_nodes: 1}
fleet:
  region_fractions: {r01: 0.24, r02: 0.15, r03: 0.11, r04: 0.08, r05: 0.07, r06: 0.06, r07: 0.05, r08: 0.05,
    r09: 0.04, r10: 0.04, r11: 0.03, r12: 0.025, r13: 0.02, r14: 0.015, r15: 0.01, r16: 0.01}
  hot_feeders:
    - {feeder_id: downtown, region: r01, fleet_fraction: 0.02}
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
  center_region_round_trip_ms: {r01: 10, r02: 17, r03: 24, r04: 31, r05: 38, r06: 45, r07: 52, r08: 59,
    r09: 66, r10: 13, r11: 20, r12: 27, r13: 34, r14: 41, r15: 48, r16: 55}
  intra_site_round_trip_ms: 4
clocks:
  device_drift_ppm_max: 200
  device_offsets:
    - {fraction: 0.95, offset_s: [-5, 5]}
    - {fraction: 0.05, offset_s: [-1800, 1800]}
  server_offset_ms_max: 100
feeder_events: {count: 2000, start_s: 0, end_s: 100, target_kw_per_device: 0.05}
promises: [p1, p2, p3, p4, p5, p6]
timeline:
  - {at_s: 150, action: submit_event, event_id: E1, scope: all, target_mw: 3900, priority: 95, end_at_s: 3750}
  - {at_s: 220, action: cancel_event, event_id: E1}
