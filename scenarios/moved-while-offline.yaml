# Devices go offline during an event, move, and upload to their new region while it is cut off from the former one.
# The new region then loses power on every node. The former region's result must still count their readings.
name: moved-while-offline
duration_s: 110
seed: 1
device_count: 2000
feeder_count: 4
cluster:
  settings:
    dispatch: {round_interval: PT5S}
fleet:
  region_fractions: {north: 0.9, south: 0.1}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 2, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 5}
network:
  device_links:
    - {class: home, fraction: 1, loss: 0.02, duplication: 0.02, delay_ms: {median: 40, p99: 400}}
  intra_site_round_trip_ms: 1
clocks: {device_drift_ppm_max: 200, server_offset_ms_max: 100}
promises: [p1, p2, p3, p5, p7, p8]
timeline:
  - {at_s: 0, action: submit_event, event_id: E1, scope: {region: north}, target_mw: 0.5, end_at_s: 30, restore_window_s: 1, retry_until_s: 20}
  - {at_s: 8, action: disconnect_devices, devices: {curtailed_by: E1, fraction: 0.5}, mode: reset, save_as: moved}
  - {at_s: 38, action: move_devices, devices: moved, destination_region: south}
  - {at_s: 41, action: partition_link, from: {region: south}, to: {region: north}, direction: both}
  - {at_s: 43, action: reconnect_devices, devices: moved}
  - {at_s: 60, action: cut_server_power, servers: {region: south, role: all}, save_as: stopped}
  - {at_s: 62, action: heal_link, from: {region: south}, to: {region: north}}
  - {at_s: 63, action: restart_server, servers: stopped}
  - {at_s: 110, action: request_results, event_id: E1}
