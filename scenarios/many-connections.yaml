# 100,000 MQTT and OCPP connections in one region, with the loss of a process of each connector during a cancel.
name: many-connections
duration_s: 180
seed: 1
device_count: 100000
feeder_count: 100
cluster: {nodes_per_region: 3, center_nodes: 1}
fleet:
  region_fractions: {north: 1}
  load_model: statistical
  device_types:
    thermostat: {fraction: 0.7, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, transports: {mqtt: 1}}
    ev_charger: {fraction: 0.3, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.2, transports: {ocpp: 1}}
telemetry: {interval_s: 60, history_h: 0}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.01, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
timeline:
  - {at_s: 20, action: submit_event, event_id: E1, scope: all, target_mw: 30, end_at_s: 3600, retry_until_s: 40}
  - {at_s: 50, action: amend_event, event_id: E1, target_mw: 45, retry_until_s: 70}
  - {at_s: 89, action: restart_server, servers: {connector: all, role: leader}}
  - {at_s: 90, action: cancel_event, event_id: E1, retry_until_s: 120}
  - {at_s: 180, action: request_results, event_id: E1}
