# The fleet of bench-brokers, which sets the size, the transport and the timeline. Links are ideal, as for the brokers.
name: brokers
duration_s: 1
seed: 1
device_count: 1
feeder_count: 1
fleet:
  region_fractions: {north: 1}
  load_model: statistical
  device_types:
    thermostat: {fraction: 1, load_kw_mean: 1, shed_kw_mean: 1, shed_kw_sigma: 0.1, active_fraction: 1}
telemetry: {interval_s: 3600}
