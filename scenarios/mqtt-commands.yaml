# Commands nearly all of 15,000 MQTT devices again and again, on ideal links, to measure CPU per confirmed command.
name: mqtt-commands
duration_s: 255
seed: 1
device_count: 15000
feeder_count: 10
fleet:
  region_fractions: {north: 1}
  mqtt_fraction: 1
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 3600}
timeline:
  - {at_s: 20, action: submit_event, event_id: E1, target_mw: 14, end_at_s: 3600}
  - {at_s: 37, action: cancel_event, event_id: E1}
  - {at_s: 54, action: submit_event, event_id: E2, target_mw: 14, end_at_s: 3600}
  - {at_s: 71, action: cancel_event, event_id: E2}
  - {at_s: 88, action: submit_event, event_id: E3, target_mw: 14, end_at_s: 3600}
  - {at_s: 105, action: cancel_event, event_id: E3}
  - {at_s: 122, action: submit_event, event_id: E4, target_mw: 14, end_at_s: 3600}
  - {at_s: 139, action: cancel_event, event_id: E4}
  - {at_s: 156, action: submit_event, event_id: E5, target_mw: 14, end_at_s: 3600}
  - {at_s: 173, action: cancel_event, event_id: E5}
  - {at_s: 190, action: submit_event, event_id: E6, target_mw: 14, end_at_s: 3600}
  - {at_s: 207, action: cancel_event, event_id: E6}
  - {at_s: 224, action: submit_event, event_id: E7, target_mw: 14, end_at_s: 3600}
  - {at_s: 241, action: cancel_event, event_id: E7}
