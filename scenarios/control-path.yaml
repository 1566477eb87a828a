# From a request to its first push: a node's first event, a later one, and one whose region's leader loses power.
name: control-path
duration_s: 40
seed: 1
device_count: 5000000
feeder_count: 3000
cluster: {nodes_per_region: 5, center_nodes: 3}
fleet:
  region_fractions: {north: 0.36, south: 0.30, east: 0.21, west: 0.13}
  feeder_size_sigma: 0.7
  exempt_fraction: 0.015
  opted_out_fraction: 0.015
  permanently_offline_fraction: 0.05
  load_model: statistical
  device_types:  # 0.32 kW per device on average, so 450 MW takes over 1.2M devices.
    thermostat:   {fraction: 0.55, load_kw_mean: 1.6, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    water_heater: {fraction: 0.30, load_kw_mean: 4.0, shed_kw_mean: 4.0, shed_kw_sigma: 0.1, active_fraction: 0.08}
    battery:      {fraction: 0.05, load_kw_mean: 0.0, shed_kw_mean: 0.32, shed_kw_sigma: 0.1, active_fraction: 1.0}
    ev_charger:   {fraction: 0.10, load_kw_mean: 6.4, shed_kw_mean: 6.4, shed_kw_sigma: 0.1, active_fraction: 0.05}
network:
  device_links:
    - {class: home, fraction: 1.0, loss: 0.05, duplication: 0.02, delay_ms: {median: 40, p99: 400}, uplink_kbit_s: 1000}
  loss_burst_length_mean: 1
  idle_mapping_timeout_s: [30, 180]
  device_outages: {rate_per_h: 0.1, duration_s: {median: 30, p99: 600}}
  center_region_round_trip_ms: {north: 10, south: 20, east: 30, west: 40}
  intra_site_round_trip_ms: 1
promises: [p1, p2, p4]
timeline:
  - {at_s: 5, action: submit_event, event_id: first, scope: all, target_mw: 450, end_at_s: 3620}
  - {at_s: 10, action: cancel_event, event_id: first}
  - {at_s: 16, action: submit_event, event_id: later, scope: all, target_mw: 450, end_at_s: 3640}
  - {at_s: 21, action: cancel_event, event_id: later}
  - {at_s: 27, action: cut_server_power, servers: {region: north, role: leader}}
  - {at_s: 27, action: submit_event, event_id: failover, scope: all, target_mw: 450, end_at_s: 3660}
  - {at_s: 33, action: cancel_event, event_id: failover}
