# As many MQTT devices as three nodes hold with 20,000 open files each. Run it in three shards, against a running cluster.
name: mqtt-storm
duration_s: 190
seed: 1
device_count: 54000
feeder_count: 30
fleet:
  region_fractions: {north: 1}
  mqtt_fraction: 1
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 300}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  loss_burst_length_mean: 1
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 0.1, duration_s: {median: 30, p99: 600}}
promises: [p1, p2, p3, p4, p5]
timeline:
  - {at_s: 10, action: submit_event, event_id: E1, target_mw: 26, end_at_s: 3600}
  - {at_s: 40, action: cancel_event, event_id: E1}
  - {at_s: 105, action: disconnect_devices, devices: {fraction: 0.53}, mode: reset, backlog_h: 48, save_as: group}
  - {at_s: 115, action: reconnect_devices, devices: group, spread_s: 30}
  - {at_s: 125, action: submit_event, event_id: E2, target_mw: 13, end_at_s: 3600}
