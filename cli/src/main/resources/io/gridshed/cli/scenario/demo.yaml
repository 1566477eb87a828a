# The scenario of `gridshed demo`: a small fleet, with short reading intervals and rounds so that it ends quickly.
name: demo
duration_s: 76
seed: 1
device_count: 40000
feeder_count: 60
cluster:
  nodes_per_region: 3
  center_nodes: 3
  settings:
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 0.36, south: 0.30, east: 0.21, west: 0.13}
  feeder_size_sigma: 0.7
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: statistical
  vendor_clouds:
    - {name: cloud, fraction: 1, requests_per_s: 50, batch_size: 1000, command_delay_s: 1, telemetry_interval_s: 15}
  device_types:
    thermostat:   {fraction: 0.55, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0, transports: {coap: 0.95, vendor_cloud: 0.05}}
    water_heater: {fraction: 0.30, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
    battery:      {fraction: 0.05, load_kw_mean: 0.0, shed_kw_mean: 2.5, shed_kw_sigma: 0.1, active_fraction: 1.0}
    ev_charger:   {fraction: 0.10, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.05, transports: {coap: 0.7, ocpp: 0.3}}
telemetry: {interval_s: 15, history_h: 0}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  idle_mapping_timeout_s: [30, 180]
clocks:
  device_drift_ppm_max: 200
promises: [p1, p2, p3, p4, p5, p6, p7, p8]
timeline:
  - {at_s: 1, action: submit_event, event_id: E1, scope: all, target_mw: 6, end_at_s: 3600, retry_until_s: 20}
  - {at_s: 20, action: amend_event, event_id: E1, target_mw: 10, retry_until_s: 40}
  - {at_s: 42, action: cancel_event, event_id: E1, retry_until_s: 70}
  - {at_s: 76, action: request_results, event_id: E1}
