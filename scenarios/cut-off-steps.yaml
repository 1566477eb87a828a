# A region is cut off right after it has received an event of six steps. It must follow each of them, and resume after the gap,
# although it loses its leader before a step and again in the gap.
name: cut-off-steps
duration_s: 510
seed: 1
device_count: 20000
feeder_count: 30
cluster: {nodes_per_region: 3, center_nodes: 3}
fleet:
  region_fractions: {north: 1.0}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 60, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p3, p4, p5, p7, p8, p9]
timeline:
  - at_s: 1
    action: submit_event
    event_id: E1
    scope: all
    steps:
      - {start_at_s: 0, target_mw: 2}
      - {start_at_s: 60, target_mw: 5}
      - {start_at_s: 120, target_mw: 3}
      - {start_at_s: 180, target_mw: 0}
      - {start_at_s: 300, target_mw: 6}
      - {start_at_s: 360, target_mw: 4}
    end_at_s: 420
    restore_window_s: 15
    expected_response: acknowledged
  - {at_s: 10, action: partition_link, from: {region: north}, to: center, direction: both}
  - {at_s: 59, action: cut_server_power, servers: {region: north, role: leader}, save_as: first_leader}
  - {at_s: 100, action: restart_server, servers: first_leader, disk: empty}
  - {at_s: 200, action: cut_server_power, servers: {region: north, role: leader}, save_as: second_leader}
  - {at_s: 330, action: restart_server, servers: second_leader}
  - {at_s: 440, action: heal_link, from: {region: north}, to: center}
  - {at_s: 490, action: request_results, event_id: E1}
