# A cloud is down for 5 minutes, and connectors are killed, paused and cut off, during a dispatch, an exemption and a cancel.
name: cloud-faults
duration_s: 1380
seed: 1
device_count: 20000
feeder_count: 200
cluster: {nodes_per_region: 3, center_nodes: 1}
fleet:
  region_fractions: {north: 0.7, east: 0.3}
  hot_feeders:
    - {feeder_id: downtown, region: north, fleet_fraction: 0.02}
    - {feeder_id: harbor, region: east, fleet_fraction: 0.01}
  feeder_size_sigma: 0.7
  devices_per_home_mean: 1.5
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: physical
  rating_error_sigma: 0.2
  meter_faults:
    - {fault: stuck_at_maximum, fraction: 0.0005}
    - {fault: frozen, fraction: 0.0005}
    - {fault: sign_flipped, fraction: 0.0005}
    - {fault: times_1000, fraction: 0.0005, start_at_s: 900}
  vendor_clouds:
    - {name: fast, fraction: 0.5, requests_per_s: 20, batch_size: 1000, error_fraction: 0.02, command_delay_s: {median: 5, p99: 20}, telemetry_interval_s: 300, telemetry_delay_s: 60}
    - {name: slow, fraction: 0.5, requests_per_s: 5, batch_size: 500, error_fraction: 0.05, command_delay_s: {median: 15, p99: 50}, telemetry_interval_s: 900, telemetry_delay_s: 300}
  device_types:
    thermostat:
      fraction: 0.59
      transports: {vendor_cloud: 0.7, coap: 0.3}
      response:
        - {fraction: 0.5, start_delay_s: {median: 5, p99: 16}, release_delay_s: {median: 5, p99: 16}, minimum_on_s: 300, minimum_off_s: 300}
        - {fraction: 0.5, start_delay_s: {median: 45, p99: 230}, release_delay_s: {median: 45, p99: 230}, minimum_on_s: 300, minimum_off_s: 300}
      metering: [{fraction: 0.7, kind: runtime}, {fraction: 0.3, kind: runtime, refresh_s: 300}]
    water_heater:
      fraction: 0.28
      transports: {vendor_cloud: 0.35, coap: 0.65}
      response: [{fraction: 1.0, start_delay_s: {median: 10, p99: 51}, release_delay_s: [10, 130]}]
      metering: [{fraction: 0.5, kind: runtime, refresh_s: 60}, {fraction: 0.5, kind: metered, refresh_s: 60}]
    battery:
      fraction: 0.03
      response: [{fraction: 1.0, start_delay_s: {median: 5, p99: 16}, release_delay_s: {median: 5, p99: 16}, ramp_s: 12}]
    ev_charger:
      fraction: 0.10
      response: [{fraction: 1.0, start_delay_s: [2, 11], release_delay_s: [10, 60]}]
      metering: [{fraction: 0.5, kind: metered}, {fraction: 0.5, kind: metered, refresh_s: 60}]
telemetry: {interval_s: 300, history_h: 1}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  loss_burst_length_mean: 1
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 0.1, duration_s: {median: 30, p99: 600}}
clocks:
  device_drift_ppm_max: 200
  device_offsets:
    - {fraction: 0.95, offset_s: [-5, 5]}
    - {fraction: 0.05, offset_s: [-1800, 1800]}
  server_offset_ms_max: 100
behavior:
  time_factor: 1
  thermostat_override_rate_by_hour: [0.05, 0.08, 0.10]
  confirm_without_shed_fraction: 0.03
timeline:
  - {at_s: 40, action: submit_event, event_id: E1, scope: all, target_mw: 4, priority: 95, end_at_s: 3660}
  - {at_s: 41, action: cut_server_power, servers: {connector: fast, region: north}, save_as: killed}
  - {at_s: 42, action: pause_server, servers: {connector: slow, region: east}, save_as: paused}
  - {at_s: 60, action: restart_server, servers: killed}
  - {at_s: 90, action: resume_server, servers: paused}
  - {at_s: 200, action: interrupt_vendor_cloud, name: slow, duration_s: 300}
  - {at_s: 201, action: amend_event, event_id: E1, target_mw: 5}
  - {at_s: 240, action: set_exemption, devices: {curtailed_by: E1, fraction: 0.02}, retry_until_s: 1300}
  - {at_s: 241, action: cut_server_power, servers: {connector: fast, region: east}, save_as: killed_again}
  - {at_s: 260, action: restart_server, servers: killed_again}
  - {at_s: 700, action: amend_event, event_id: E1, target_mw: 6}
  - {at_s: 702, action: interrupt_vendor_cloud, name: fast, duration_s: 300}
  - {at_s: 702, action: pause_server, servers: {connector: slow, region: east}, save_as: paused_again}
  - {at_s: 702, action: partition_link, from: {connector: slow, region: north}, to: {region: north}, duration_s: 90}
  - {at_s: 704, action: cancel_event, event_id: E1}
  - {at_s: 760, action: resume_server, servers: paused_again}
  - {at_s: 1340, action: request_results, event_id: E1}
