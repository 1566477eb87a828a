# The cluster and fleet of ConsoleCellsTest.
name: cells
duration_s: 1
seed: 1
device_count: 1600
feeder_count: 48
cluster:
  nodes_per_region: 1
  center_nodes: 1
  cell_counts: {north: 2}
  settings:
    # Long enough for a first quote on a slow machine.
    center: {quote_timeout: PT7S}
    dispatch: {round_interval: PT2S}
fleet:
  region_fractions: {north: 0.67, south: 0.33}
  devices_per_home_mean: 1.3
  load_model: statistical
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 1.6, shed_kw_mean: 0.8, shed_kw_sigma: 0.1, active_fraction: 1.0}
telemetry: {interval_s: 5, history_h: 0}
