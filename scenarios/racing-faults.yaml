# Amends, cancels, exemptions and result requests race the loss of leaders, of a cell, of the center and of every node.
name: racing-faults
duration_s: 460
seed: 9317
device_count: 5000000
feeder_count: 3000
cluster: {nodes_per_region: 3, center_nodes: 3, non_voters_per_region: 1}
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
telemetry: {interval_s: 60, history_h: 1}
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
  # Leaders fail during a first round, a cancel and an amend.
  - {at_s: 8, action: submit_event, event_id: E1, scope: all, target_mw: 400, end_at_s: 3608, retry_until_s: 30}
  - {at_s: 8.9, action: cut_server_power, servers: {region: south, role: leader}, save_as: south_leader}
  - {at_s: 22, action: submit_event, event_id: E2, scope: {region: east}, target_mw: 25, end_at_s: 3622, retry_until_s: 35}
  - {at_s: 27, action: restart_server, servers: south_leader, disk: empty}
  - {at_s: 28, action: disconnect_devices, devices: {curtailed_by: E2, fraction: 0.1}, mode: silent, save_as: late_east}
  - {at_s: 41, action: set_exemption, devices: {curtailed_by: E1, fraction: 0.02}, spread_s: 6, retry_until_s: 85}
  - {at_s: 44, action: cancel_event, event_id: E2, retry_until_s: 75}
  - {at_s: 44.05, action: pause_server, servers: {region: east, role: leader}, save_as: east_leader}
  - {at_s: 50, action: move_devices, devices: {region: south, curtailed_by: E1, fraction: 0.02}, destination_region: west, retry_until_s: 100}
  - {at_s: 62, action: resume_server, servers: east_leader}
  - {at_s: 66, action: amend_event, event_id: E1, target_mw: 460, retry_until_s: 78}
  - {at_s: 66.12, action: cut_server_power, servers: {site: center, role: leader}, save_as: center_leader}
  - {at_s: 70, action: disconnect_devices, devices: {region: south, fraction: 0.15}, mode: silent, backlog_h: 3, save_as: backlog}
  - {at_s: 70, action: reboot_devices, devices: {fraction: 0.01}, spread_s: 100, downtime_s: 5}
  - {at_s: 75, action: restart_server, servers: center_leader}
  # The largest region is cut off, and loses its leader during an exemption at its own API.
  - {at_s: 86, action: partition_link, from: {region: north}, to: center, direction: both}
  - {at_s: 94, action: submit_event, event_id: E3, scope: {region: north}, target_mw: 10, end_at_s: 3694, expected_response: refused}
  - {at_s: 100, action: amend_event, event_id: E1, target_mw: 310, expected_response: pending}
  - {at_s: 105, action: opt_out_locally, devices: {curtailed_by: E1, fraction: 0.03}, spread_s: 60}
  - {at_s: 108, action: set_exemption, devices: {region: north, curtailed_by: E1, fraction: 0.02}, via_region: north, retry_until_s: 150}
  - {at_s: 108.2, action: cut_server_power, servers: {region: north, role: leader}, save_as: north_leader}
  - {at_s: 110, action: inject_reading_faults, devices: {fraction: 0.02}, fault: same_identity_different_value, spread_s: 60}
  - {at_s: 110, action: inject_reading_faults, devices: {fraction: 0.02}, fault: resend_with_different_batch_boundaries, spread_s: 60}
  - {at_s: 122, action: restart_server, servers: north_leader, disk: empty}
  # A cell loses power while it takes a backlog, an exemption and an amend.
  - {at_s: 128, action: reconnect_devices, devices: backlog, spread_s: 30}
  - {at_s: 135, action: request_results, event_id: E2}
  - {at_s: 143, action: set_exemption, devices: {region: south, curtailed_by: E1, fraction: 0.02}, spread_s: 2, retry_until_s: 230}
  - {at_s: 144, action: amend_event, event_id: E1, target_mw: 350}
  - {at_s: 144.3, action: cut_server_power, servers: {region: south, role: all}}
  - {at_s: 154, action: restart_server, servers: {region: south, role: all}}
  # A deposed leader still reaches devices and the operator during a cancel.
  - {at_s: 160, action: submit_event, event_id: E4, scope: {region: west}, target_mw: 15, end_at_s: 3760, retry_until_s: 172}
  - {at_s: 170, action: read_result_versions, event_id: E2}
  - {at_s: 176, action: partition_link, from: {region: west, role: leader}, to: {region: west}, direction: both, duration_s: 24}
  - {at_s: 177, action: cancel_event, event_id: E4, via_region: west, retry_until_s: 215}
  - {at_s: 185, action: reconnect_devices, devices: late_east, spread_s: 5}
  - {at_s: 200, action: heal_link, from: {region: north}, to: center}
  - {at_s: 205, action: disconnect_devices, devices: {curtailed_by: E1, fraction: 0.02}, mode: silent, save_as: late}
  - {at_s: 208, action: replay_request, original_at_s: 94}
  # The center loses power during a result request and an amend, and then every node does during a cancel.
  - {at_s: 215, action: request_results, event_id: E2, retry_until_s: 255}
  - {at_s: 215, action: amend_event, event_id: E1, target_mw: 330, retry_until_s: 250}
  - {at_s: 215.3, action: cut_server_power, servers: center}
  - {at_s: 222, action: restart_server, servers: center}
  - {at_s: 252, action: hold_messages, devices: {fraction: 0.05}, direction: to_device, mode: duplicate, duration_s: 6, save_as: copies}
  - {at_s: 254, action: amend_event, event_id: E1, target_mw: 460}
  - {at_s: 256, action: cancel_event, event_id: E1, retry_until_s: 340}
  - {at_s: 257, action: cut_server_power, servers: all}
  - {at_s: 270, action: release_messages, messages: copies, order: shuffled}
  - {at_s: 273, action: restart_server, servers: all}
  # Results are published, restated by late readings, and read again.
  - {at_s: 325, action: read_result_versions, event_id: E2}
  - {at_s: 330, action: submit_event, event_id: E5, scope: all, target_mw: 60, end_at_s: 375, restore_window_s: 10, retry_until_s: 345}
  - {at_s: 338, action: partition_link, from: center, to: {region: east}, direction: one_way, duration_s: 18}
  - {at_s: 345, action: request_results, event_id: E4, retry_until_s: 400}
  - {at_s: 365, action: request_results, event_id: E1, retry_until_s: 410}
  - {at_s: 367, action: cut_server_power, servers: {node: east-1}, save_as: east_voter}
  - {at_s: 376, action: restart_server, servers: east_voter, disk: empty}
  - {at_s: 380, action: reconnect_devices, devices: late, spread_s: 5}
  - {at_s: 390, action: replay_request, original_at_s: 66}
  - {at_s: 420, action: request_results, event_id: E1}
  - {at_s: 450, action: read_result_versions, event_id: all}
