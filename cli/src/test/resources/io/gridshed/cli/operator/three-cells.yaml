name: three-cells
duration_s: 26
seed: 1
device_count: 3000
feeder_count: 90
cluster: {nodes_per_region: 1, center_nodes: 1, cell_counts: {north: 3}}
fleet:
  region_fractions: {north: 0.8, south: 0.2}
  devices_per_home_mean: 1.6
  load_model: statistical
  premises_meters: {interval_s: 2, delay_s: 0, other_load_kw_mean: 0.8}
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 2, history_h: 0.05}
timeline:
  - {at_s: 0, action: submit_event, event_id: E1, target_mw: 0.8, end_at_s: 3600, retry_until_s: 60}
  - {at_s: 8, action: amend_event, event_id: E1, target_mw: 1.2, retry_until_s: 60}
  - {at_s: 16, action: cancel_event, event_id: E1, via_region: north, retry_until_s: 60, expected_response: acknowledged}
  - {at_s: 17, action: cancel_event, event_id: E1, retry_until_s: 60}
  - {at_s: 26, action: request_results, event_id: E1, retry_until_s: 90}
