# Events and cancels under a store of 5 GB: on a whole cell, after a follower's restart, and while it refills an empty disk.
# Set GRIDSHED_SERVER_JAVA_OPTIONS=-Xmx1g. The run needs 35 GB of disk.
name: refill
duration_s: 400
seed: 1
device_count: 220000
feeder_count: 100
cluster: {nodes_per_region: 3, center_nodes: 1}
fleet:
  region_fractions: {north: 1.0}
  load_model: statistical
  meter_noise_sigma: 0.2  # Large, noisy readings compress less, so fewer fill the store.
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 200, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 900, history_h: 2300}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  idle_mapping_timeout_s: [30, 180]
promises: [p1, p2, p4]
timeline:
  - {at_s: 20, action: submit_event, event_id: whole-1, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 25, action: cancel_event, event_id: whole-1}
  - {at_s: 30, action: submit_event, event_id: whole-2, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 35, action: cancel_event, event_id: whole-2}
  - {at_s: 40, action: submit_event, event_id: whole-3, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 45, action: cancel_event, event_id: whole-3}
  - {at_s: 50, action: cut_server_power, servers: {region: north, role: follower}, save_as: intact_voter}
  - {at_s: 51, action: restart_server, servers: intact_voter, disk: intact}
  - {at_s: 62, action: submit_event, event_id: intact-1, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 67, action: cancel_event, event_id: intact-1}
  - {at_s: 72, action: submit_event, event_id: intact-2, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 77, action: cancel_event, event_id: intact-2}
  - {at_s: 82, action: submit_event, event_id: intact-3, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 87, action: cancel_event, event_id: intact-3}
  - {at_s: 120, action: cut_server_power, servers: {region: north, role: follower}, save_as: empty_voter}
  - {at_s: 121, action: restart_server, servers: empty_voter, disk: empty}
  - {at_s: 132, action: submit_event, event_id: empty-1, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 137, action: cancel_event, event_id: empty-1}
  - {at_s: 142, action: submit_event, event_id: empty-2, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 147, action: cancel_event, event_id: empty-2}
  - {at_s: 152, action: submit_event, event_id: empty-3, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 157, action: cancel_event, event_id: empty-3}
  - {at_s: 182, action: submit_event, event_id: empty-4, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 187, action: cancel_event, event_id: empty-4}
  - {at_s: 192, action: submit_event, event_id: empty-5, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 197, action: cancel_event, event_id: empty-5}
  - {at_s: 202, action: submit_event, event_id: empty-6, scope: all, target_mw: 16, end_at_s: 3600}
  - {at_s: 207, action: cancel_event, event_id: empty-6}
