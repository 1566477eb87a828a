# The steps of the reach benchmark, then short forms of cancel-race, split-leadership, reconnect-storm and power-loss on the same fleet.
# One run thus compares two builds in all of them. The storm's backlog has the 576 readings per device of 48 hours at 300 s.
name: failure-sequence
duration_s: 345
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
telemetry: {interval_s: 60, history_h: 0}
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
  - {at_s: 15, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3600}
  - {at_s: 35, action: cancel_event, event_id: E1}
  - {at_s: 55, action: submit_event, event_id: E2, scope: all, target_mw: 450, end_at_s: 3600}
  - {at_s: 70, action: cancel_event, event_id: E2}
  # A cancel races the addition of 1.1M devices.
  - {at_s: 80, action: submit_event, event_id: E3, scope: all, target_mw: 100, end_at_s: 3600}
  - {at_s: 94, action: hold_messages, devices: {fraction: 0.2}, direction: to_device, mode: duplicate, duration_s: 10, save_as: copies}
  - {at_s: 94, action: hold_messages, devices: {fraction: 0.2}, direction: to_device, mode: delay, save_as: delayed}
  - {at_s: 95, action: amend_event, event_id: E3, target_mw: 460}
  - {at_s: 95, trigger: {added_device_fraction: 0.3, timeout_s: 15}, action: cancel_event, event_id: E3, step_id: cancel}
  - {at_s: 95, after_step: cancel, delay_ms: 1000, action: release_messages, messages: delayed, order: reverse}
  - {at_s: 112, action: release_messages, messages: copies, order: shuffled}
  # A cancel arrives while a region has an old leader and a new one.
  - {at_s: 120, action: submit_event, event_id: E4, scope: all, target_mw: 300, end_at_s: 3600}
  - {at_s: 130, action: pause_server, servers: {region: east, role: leader}, save_as: old_leader}
  - {at_s: 138, action: partition_link, from: old_leader, to: {region: east}, direction: both}
  - {at_s: 139, action: resume_server, servers: old_leader}
  - {at_s: 140, action: cancel_event, event_id: E4, retry_until_s: 160}
  - {at_s: 160, action: heal_link, from: old_leader, to: {region: east}}
  # 900,000 devices return within 30 s, and their region's leader loses power.
  - {at_s: 160, action: disconnect_devices, devices: {region: north, fraction: 0.53}, mode: silent, backlog_h: 9.6, save_as: storm}
  - {at_s: 180, action: reconnect_devices, devices: storm, spread_s: 30}
  - {at_s: 190, action: cut_server_power, servers: {region: north, role: leader}, save_as: lost_leader}
  - {at_s: 190, action: submit_event, event_id: E5, scope: all, target_mw: 450, end_at_s: 3600, retry_until_s: 220}
  - {at_s: 210, action: cancel_event, event_id: E5, retry_until_s: 240}
  - {at_s: 235, action: restart_server, servers: lost_leader}
  # A cancel waits out a power loss on every node.
  - {at_s: 260, action: submit_event, event_id: E6, scope: all, target_mw: 450, end_at_s: 3600}
  - {at_s: 275, action: cut_server_power, servers: all}
  - {at_s: 276, action: cancel_event, event_id: E6, retry_until_s: 340}
  - {at_s: 280, action: restart_server, servers: all}
