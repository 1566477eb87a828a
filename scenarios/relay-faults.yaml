# MQTT connectors are killed, paused and cut off during a dispatch, an exemption and a cancel, after a move and a failover.
name: relay-faults
duration_s: 330
seed: 1
device_count: 5000
feeder_count: 20
cluster: {nodes_per_region: 3, center_nodes: 1}
fleet:
  region_fractions: {north: 0.7, east: 0.3}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, transports: {mqtt: 0.8, coap: 0.2}}
telemetry: {interval_s: 15, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p3, p4, p5, p6, p7, p8]
timeline:
  - {at_s: 5, action: submit_event, event_id: E1, scope: all, target_mw: 1.6, end_at_s: 3600, retry_until_s: 20}
  - {at_s: 5.5, action: cut_server_power, servers: {connector: mqtt, role: leader}, save_as: killed}
  - {at_s: 20, action: restart_server, servers: killed}
  - {at_s: 40, action: move_devices, devices: {region: north, fraction: 0.05}, destination_region: east, retry_until_s: 90}
  - {at_s: 55, action: cut_server_power, servers: {region: north, role: leader}, save_as: failed}
  - {at_s: 60, action: amend_event, event_id: E1, target_mw: 2.2, retry_until_s: 80}
  - {at_s: 75, action: restart_server, servers: failed}
  - {at_s: 110, action: partition_link, from: {connector: mqtt, role: follower}, to: all, duration_s: 75}
  - {at_s: 111, action: set_exemption, devices: {curtailed_by: E1, fraction: 0.05}, retry_until_s: 180}
  - {at_s: 200, action: amend_event, event_id: E1, target_mw: 2.8, retry_until_s: 220}
  - {at_s: 200.3, action: pause_server, servers: {connector: mqtt, role: leader}, save_as: paused}
  - {at_s: 202, action: cancel_event, event_id: E1, retry_until_s: 230}
  - {at_s: 280, action: resume_server, servers: paused}
  - {at_s: 330, action: request_results, event_id: E1}
