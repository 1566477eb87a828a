# A region is cut off over 15 minutes before the end of a gap, and misses a cancel. It must not resume the event.
name: cut-off-cancel
duration_s: 1080
seed: 1
device_count: 1000
feeder_count: 4
cluster: {nodes_per_region: 1, center_nodes: 1}
fleet:
  region_fractions: {north: 1.0}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 60, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p3, p5]
timeline:
  - at_s: 1
    action: submit_event
    event_id: E1
    scope: all
    steps: [{start_at_s: 0, target_mw: 0.2}, {start_at_s: 60, target_mw: 0}, {start_at_s: 930, target_mw: 0.2}]
    end_at_s: 3600
    restore_window_s: 10
    expected_response: acknowledged
  - {at_s: 10, action: partition_link, from: {region: north}, to: center, direction: both}
  - {at_s: 100, action: cancel_event, event_id: E1, expected_response: pending}
  - {at_s: 1000, action: heal_link, from: {region: north}, to: center}
