name: machine-faults
duration_s: 50
seed: 1
device_count: 2000
feeder_count: 4
cluster:
  center_nodes: 1
  zone_count: 3
  settings:
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 1}
  exempt_fraction: 0.05
  permanently_offline_fraction: 0.05
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 5}
network:
  device_links:
    - {class: home, fraction: 1, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}}
promises: [p1, p2, p3, p4, p7, p8, p10]
timeline:
  - {at_s: 0, action: submit_event, event_id: E1, target_mw: 0.6, end_at_s: 3600, retry_until_s: 50}
  - {at_s: 10, action: partition_link, from: center, to: {region: north}, duration_s: 12}
  - {at_s: 12, action: submit_event, event_id: E2, target_mw: 0.1, end_at_s: 3600, expected_response: refused}
  - {at_s: 25, action: cut_server_power, servers: {region: north, zone: leader}, save_as: lost_zone}
  - {at_s: 30, action: cancel_event, event_id: E1, retry_until_s: 50, expected_response: acknowledged}
  - {at_s: 35, action: restart_server, servers: lost_zone}
  - {at_s: 50, action: request_results, event_id: E1, retry_until_s: 110}
