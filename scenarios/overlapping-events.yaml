# Events that share devices, in a fleet with solar homes and self-consuming batteries. Compare each result with the truth.
name: overlapping-events
duration_s: 720
seed: 1
device_count: 50000
feeder_count: 30
cluster: {nodes_per_region: 1, center_nodes: 1}
fleet:
  region_fractions: {north: 0.6, south: 0.4}
  hot_feeders:
    - {feeder_id: downtown, region: north, fleet_fraction: 0.04}
  load_model: physical
  device_types:
    thermostat:
      fraction: 0.57
      metering: [{fraction: 0.4, kind: metered}, {fraction: 0.3, kind: metered, solar_kw: 5}, {fraction: 0.3, kind: runtime}]
    water_heater: {fraction: 0.30}
    battery: {fraction: 0.03, self_consumption_fraction: 0.5}
    ev_charger: {fraction: 0.10}
telemetry: {interval_s: 60, history_h: 1}
promises: [p1, p2, p3, p5, p7, p8]
timeline:
  - {at_s: 20, action: submit_event, event_id: first, scope: all, target_mw: 16, end_at_s: 260, restore_window_s: 20}
  - {at_s: 95, action: submit_event, event_id: overlapping, scope: all, target_mw: 10, end_at_s: 250, restore_window_s: 20}
  - {at_s: 110, action: submit_event, event_id: feeder, scope: {feeder: downtown}, target_mw: 0.4, end_at_s: 240}
  - {at_s: 350, action: submit_event, event_id: next, scope: all, target_mw: 36, end_at_s: 700, restore_window_s: 0}
  - {at_s: 400, action: partition_link, from: center, to: {region: south}, direction: both}
  - {at_s: 420, action: amend_event, event_id: next, end_at_s: 450}
  - {at_s: 560, action: heal_link, from: center, to: {region: south}}
  - {at_s: 700, action: request_results, event_id: all}
