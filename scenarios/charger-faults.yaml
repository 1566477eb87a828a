# OCPP connectors are killed, paused and cut off during a dispatch, an exemption and a cancel.
name: charger-faults
duration_s: 720
seed: 1
device_count: 4000
feeder_count: 10
cluster: {nodes_per_region: 3, center_nodes: 1}
promises: [p1, p4, p5, p6, p7]
fleet:
  region_fractions: {north: 1.0}
  load_model: statistical
  device_types:
    ev_charger: {fraction: 1.0, transports: {ocpp: 1.0}, load_kw_mean: 7.2, shed_kw_mean: 7.2, active_fraction: 0.6}
telemetry: {interval_s: 30, history_h: 0.5}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  device_outages: {rate_per_h: 0.5, duration_s: {median: 30, p99: 300}}
timeline:
  - {at_s: 30, action: submit_event, event_id: E1, scope: all, target_mw: 8, end_at_s: 3600}
  - {at_s: 30, action: cut_server_power, servers: {connector: ocpp, role: leader}, save_as: killed, trigger: {added_device_fraction: 0.2, timeout_s: 10}}
  - {at_s: 100, action: restart_server, servers: killed}
  - {at_s: 115, action: reboot_devices, devices: {fraction: 0.5}, mode: reset, spread_s: 10, downtime_s: 5}
  - {at_s: 260, action: partition_link, from: {connector: ocpp, role: leader}, to: {region: north}, duration_s: 70}
  - {at_s: 261, action: set_exemption, devices: {curtailed_by: E1, fraction: 0.02}, retry_until_s: 400}
  # The cut has moved every charger to the other process. Those that reboot return.
  - {at_s: 335, action: reboot_devices, devices: {fraction: 0.5}, mode: reset, spread_s: 10, downtime_s: 5}
  - {at_s: 360, action: cut_server_power, servers: {region: north, role: leader}, save_as: failed}
  - {at_s: 390, action: restart_server, servers: failed}
  - {at_s: 450, action: amend_event, event_id: E1, target_mw: 11}
  - {at_s: 450, action: pause_server, servers: {connector: ocpp, role: leader}, save_as: paused, trigger: {added_device_fraction: 0.05, timeout_s: 5}}
  - {at_s: 457, action: cancel_event, event_id: E1, restore_window_s: 30}
  - {at_s: 550, action: resume_server, servers: paused}
  - {at_s: 660, action: request_results, event_id: E1, retry_until_s: 715}
