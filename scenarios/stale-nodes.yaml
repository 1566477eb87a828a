# Commands race old disks, clock steps, pauses and returning devices. Then every node loses power during a cancel.
name: stale-nodes
duration_s: 330
seed: 52817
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
telemetry: {interval_s: 120, history_h: 0}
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
promises: [p1, p2, p3, p4, p5, p6, p7, p8, p9, p10]
timeline:
  # Devices return and a leader pauses during a first round. Another leader pauses during a cancel.
  - {at_s: 0, action: disconnect_devices, devices: {fraction: 0.08}, mode: silent, backlog_h: 2, save_as: returning}
  - {at_s: 1, action: submit_event, event_id: E1, scope: all, target_mw: 90, end_at_s: 3601, retry_until_s: 15}
  - {at_s: 8, action: step_clock, servers: {node: south-2}, offset_s: -1800}
  - {at_s: 11, action: reconnect_devices, devices: returning, spread_s: 6}
  - {at_s: 12, action: submit_event, event_id: E2, scope: all, target_mw: 390, end_at_s: 3612, retry_until_s: 30}
  - {at_s: 12.8, action: pause_server, servers: {region: north, role: leader}, save_as: north_leader}
  - {at_s: 20, action: hold_messages, devices: {curtailed_by: E1, fraction: 0.1}, direction: both, mode: delay, duration_s: 12, save_as: delayed}
  - {at_s: 23, action: disconnect_devices, devices: {curtailed_by: E1, fraction: 0.05}, mode: silent, save_as: late}
  - {at_s: 24, action: cancel_event, event_id: E1, retry_until_s: 60}
  - {at_s: 24.05, action: pause_server, servers: {region: south, role: leader}, save_as: south_leader}
  - {at_s: 25, action: resume_server, servers: north_leader}
  - {at_s: 33, action: release_messages, messages: delayed, order: reverse}
  - {at_s: 38, action: resume_server, servers: south_leader}
  # Leaders lose power during an exemption and an amend, and return on old disks.
  - {at_s: 42, action: set_exemption, devices: {curtailed_by: E2, fraction: 0.005}, retry_until_s: 80}
  - {at_s: 42.2, action: cut_server_power, servers: {region: east, role: leader}, save_as: east_leader}
  - {at_s: 48, action: restart_server, servers: east_leader, disk: old}
  - {at_s: 50, action: disconnect_devices, devices: {curtailed_by: E2, fraction: 0.2}, mode: reset, save_as: curtailed}
  - {at_s: 58, action: step_clock, servers: {site: center, role: leader}, offset_s: 7200, save_as: center_leader}
  - {at_s: 60, action: amend_event, event_id: E2, target_mw: 430, retry_until_s: 75}
  - {at_s: 60.1, action: cut_server_power, servers: center_leader}
  - {at_s: 66, action: restart_server, servers: center_leader, disk: old}
  # A region is cut off, every clock of another steps, and curtailed devices return during a burst of releases.
  - {at_s: 78, action: partition_link, from: {region: west}, to: center, direction: both, duration_s: 70}
  - {at_s: 80, action: step_clock, servers: {region: north, role: all}, offset_s: 1200}
  - {at_s: 85, action: submit_event, event_id: E3, scope: {region: west}, target_mw: 10, end_at_s: 3685, expected_response: refused}
  - {at_s: 89.5, action: reconnect_devices, devices: curtailed, spread_s: 3}
  - {at_s: 90, action: amend_event, event_id: E2, target_mw: 220, expected_response: pending}
  - {at_s: 90, action: reboot_devices, devices: {curtailed_by: E2, fraction: 0.03}, spread_s: 4, downtime_s: 2}
  - {at_s: 95, action: opt_out_locally, devices: {curtailed_by: E2, fraction: 0.02}, spread_s: 70}
  - {at_s: 95, action: inject_reading_faults, devices: {fraction: 0.02}, fault: resend_acknowledged_history, spread_s: 60}
  - {at_s: 95, action: inject_reading_faults, devices: {fraction: 0.02}, fault: same_identity_different_value, spread_s: 60}
  - {at_s: 100, action: set_exemption, devices: {region: west, curtailed_by: E2, fraction: 0.02}, via_region: west, retry_until_s: 145}
  - {at_s: 100.2, action: cut_server_power, servers: {region: west, role: leader}, save_as: west_leader}
  - {at_s: 108, action: restart_server, servers: west_leader, disk: old}
  # A whole cell pauses for longer than a command's delivery limit, during an exemption.
  - {at_s: 118, action: set_exemption, devices: {region: east, curtailed_by: E2, fraction: 0.02}, retry_until_s: 175}
  - {at_s: 118.1, action: pause_server, servers: {region: east, role: all}, save_as: east_cell}
  - {at_s: 131, action: resume_server, servers: east_cell}
  - {at_s: 140, action: step_clock, servers: {region: north, role: all}, offset_s: -1200}
  - {at_s: 150, action: request_results, event_id: E1, retry_until_s: 190}
  - {at_s: 155, action: replay_request, original_at_s: 85}
  - {at_s: 165, action: amend_event, event_id: E2, target_mw: 400, retry_until_s: 180}
  - {at_s: 170, action: reconnect_devices, devices: late, spread_s: 5}
  # Every node loses power between the commit of a cancel and its response. Two return on old disks, and two with wrong clocks.
  - {at_s: 185, action: disconnect_devices, devices: {curtailed_by: E2, fraction: 0.05}, mode: silent, backlog_h: 1, save_as: offline}
  - {at_s: 188, action: read_result_versions, event_id: E1}
  - {at_s: 191, action: hold_messages, devices: {fraction: 0.05}, direction: to_device, mode: duplicate, duration_s: 5, save_as: copies}
  - {at_s: 193, action: amend_event, event_id: E2, target_mw: 450}
  - {at_s: 195, action: cancel_event, event_id: E2, retry_until_s: 290}
  - {at_s: 195.15, action: cut_server_power, servers: all}
  - {at_s: 199, action: reconnect_devices, devices: offline, spread_s: 5}
  - {at_s: 207, action: restart_server, servers: {node: center-1}}
  - {at_s: 207, action: restart_server, servers: {node: center-3}}
  - {at_s: 207, action: restart_server, servers: {node: east-1}}
  - {at_s: 207, action: restart_server, servers: {node: east-2}}
  - {at_s: 207, action: restart_server, servers: {region: north, role: all}}
  - {at_s: 207, action: restart_server, servers: {region: south, role: all}}
  - {at_s: 207, action: restart_server, servers: {region: west, role: all}}
  - {at_s: 207, action: restart_server, servers: {node: center-2}, disk: old}
  - {at_s: 207, action: restart_server, servers: {node: east-3}, disk: old}
  - {at_s: 262, action: release_messages, messages: copies, order: shuffled}
  - {at_s: 275, action: replay_request, original_at_s: 165}
  - {at_s: 280, action: request_results, event_id: E1, retry_until_s: 320}
  - {at_s: 322, action: read_result_versions, event_id: E1}
