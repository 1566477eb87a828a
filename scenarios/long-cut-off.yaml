# A region is cut off for longer than any lease. It must renew them through a failover and a power cut on every node,
# and then take an exemption and a cancel at its own API.
name: long-cut-off
duration_s: 1020
seed: 1
device_count: 20000
feeder_count: 30
cluster: {nodes_per_region: 3, center_nodes: 3}
fleet:
  region_fractions: {north: 1.0}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 1.6, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 60, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p3, p4, p5, p6, p7, p8, p9, p10]
timeline:
  - {at_s: 1, action: submit_event, event_id: E1, scope: all, target_mw: 2, end_at_s: 3600, expected_response: acknowledged}
  - {at_s: 10, action: partition_link, from: {region: north}, to: center, direction: both}
  - {at_s: 30, action: submit_event, event_id: E2, scope: all, target_mw: 1, end_at_s: 3600, expected_response: refused}
  - {at_s: 60, action: cut_server_power, servers: {region: north, role: leader}, save_as: first_leader}
  - {at_s: 90, action: restart_server, servers: first_leader, disk: empty}
  - {at_s: 200, action: cut_server_power, servers: {region: north, role: all}}
  - {at_s: 210, action: restart_server, servers: {region: north, role: all}}
  - {at_s: 860, action: set_exemption, devices: {curtailed_by: E1, fraction: 0.1}, via_region: north, expected_response: acknowledged}
  - {at_s: 930, action: cancel_event, event_id: E1, via_region: north, expected_response: acknowledged}
  - {at_s: 940, action: heal_link, from: {region: north}, to: center}
  - {at_s: 1000, action: request_results, event_id: E1}
