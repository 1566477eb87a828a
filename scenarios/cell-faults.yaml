# A region of three cells beside one of a single cell: a cut-off cell, a cut-off region, moves, connectors and a payment.
name: cell-faults
duration_s: 330
seed: 1
device_count: 12000
feeder_count: 120
cluster: {nodes_per_region: 1, center_nodes: 1, cell_counts: {north: 3}}
fleet:
  region_fractions: {north: 0.75, south: 0.25}
  devices_per_home_mean: 1.6
  exempt_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: statistical
  premises_meters: {interval_s: 15, delay_s: 2, other_load_kw_mean: 0.8, solar_fraction: 0.2}
  vendor_clouds:
    - {name: acme, fraction: 1.0, requests_per_s: 30, batch_size: 200, telemetry_interval_s: 5, telemetry_delay_s: 1, group_size: 20}
  device_types:
    thermostat:   {fraction: 0.7, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0, transports: {coap: 0.9, vendor_cloud: 0.1}}
    water_heater: {fraction: 0.3, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
telemetry: {interval_s: 5, history_h: 0.25}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
promises: [p1, p2, p3, p4, p5, p6, p7, p8, p9, p10]
timeline:
  - {at_s: 10, action: submit_event, event_id: E1, scope: all, target_mw: 2, end_at_s: 3600, retry_until_s: 20}
  - {at_s: 20, action: move_devices, devices: {region: south, fraction: 0.02}, destination_region: north, retry_until_s: 28}
  # One cell is cut off from the center.
  - {at_s: 30, action: partition_link, from: {cell: north-b}, to: center, duration_s: 80}
  - {at_s: 40, action: submit_event, event_id: E2, scope: {region: north}, target_mw: 0.5, end_at_s: 3600, expected_response: refused}
  - {at_s: 50, action: submit_event, event_id: E3, scope: all, target_mw: 0.5, end_at_s: 3600}
  - {at_s: 60, action: amend_event, event_id: E1, target_mw: 1.5, expected_response: pending}
  - {at_s: 80, action: cancel_event, event_id: E3}
  # The whole region is cut off.
  - {at_s: 130, action: partition_link, from: {region: north}, to: center, duration_s: 110}
  - {at_s: 140, action: set_exemption, devices: {region: north, curtailed_by: E1, fraction: 0.05}, via_region: north, retry_until_s: 200, expected_response: acknowledged}
  - {at_s: 165, action: cancel_event, event_id: E1, via_region: north, retry_until_s: 175, expected_response: acknowledged}
  - {at_s: 245, action: cancel_event, event_id: E1, retry_until_s: 260, expected_response: acknowledged}
  - {at_s: 310, action: request_results, event_id: all, retry_until_s: 325}
  - {at_s: 328, action: run_payments, usd_per_kwh: 1.5, usd_per_event: 1}
