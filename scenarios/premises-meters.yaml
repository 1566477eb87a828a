# One event on homes with premises meters, whose files the runner imports before it requests the result.
name: premises-meters
duration_s: 100
seed: 1
device_count: 6000
feeder_count: 20
cluster: {nodes_per_region: 1, center_nodes: 1}
fleet:
  region_fractions: {north: 0.6, south: 0.4}
  devices_per_home_mean: 1.4
  load_model: statistical
  premises_meters: {interval_s: 15, delay_s: 2, other_load_kw_mean: 0.8, solar_fraction: 0.2}
  device_types:
    thermostat:   {fraction: 0.7, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0}
    water_heater: {fraction: 0.3, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
telemetry: {interval_s: 5, history_h: 0.25}
timeline:
  - {at_s: 15, action: submit_event, event_id: E1, scope: all, target_mw: 2, end_at_s: 78, retry_until_s: 30}
  - {at_s: 100, action: request_results, event_id: E1}
