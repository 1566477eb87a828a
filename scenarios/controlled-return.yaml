# Four regions return the same load in four ways: within a rebound limit, at an end, at a cancel, and after the loss of the cell.
# Each has a ramp share of 1.3 MW a minute. At this time factor, the decay of the shed takes about 1.1 MW of it,
# so the restore windows of the two events that end outlast the run.
name: controlled-return
duration_s: 1200
seed: 1
device_count: 32000
feeder_count: 20
cluster:
  nodes_per_region: 1
  center_nodes: 1
  settings:
    center: {max_ramp_mw_per_minute: 5.2}
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 0.25, south: 0.25, east: 0.25, west: 0.25}
  load_model: physical
  device_types:
    thermostat: {fraction: 0.59}
    water_heater: {fraction: 0.30}
    battery: {fraction: 0.01}
    ev_charger: {fraction: 0.10}
behavior: {time_factor: 30}
telemetry: {interval_s: 60, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.02, duplication: 0.01, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p4, p5]
timeline:
  - {at_s: 30, action: submit_event, event_id: rebound, scope: {region: north}, target_mw: 3.6, end_at_s: 150, max_rebound_mw: 1.8}
  - {at_s: 30, action: submit_event, event_id: end, scope: {region: south}, target_mw: 3.6, start_at_s: 90, end_at_s: 210, precool_s: 40}
  - {at_s: 30, action: submit_event, event_id: cancel, scope: {region: east}, target_mw: 3.6, end_at_s: 1000}
  - {at_s: 30, action: submit_event, event_id: loss, scope: {region: west}, target_mw: 3.6, end_at_s: 1100}
  - {at_s: 150, action: cancel_event, event_id: cancel}
  - {at_s: 150, action: cut_server_power, servers: {region: west, role: all}, save_as: lost_cell}
  - {at_s: 1150, action: restart_server, servers: lost_cell}
