name: forecast
duration_s: 600
seed: 1
device_count: 400
feeder_count: 4
fleet:
  region_fractions: {north: 0.5, south: 0.5}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1.0, load_kw_mean: 0.8, shed_kw_mean: 0.8, shed_kw_sigma: 0}
telemetry: {interval_s: 300}
