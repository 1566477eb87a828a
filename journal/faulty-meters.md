# Faulty meters

## Problem

Every reported value was trusted. One device that sent 2,147,483,647 W made the controller release 87% of an emergency's devices.
A reading was impossible only above 24 kW, with either sign, so a 1.2 kW control that uploaded 23.9 kW raised a feeder's total by 8%.
Corrections had no limit at all. A thermostat without a meter had to send 0, which counted as a measurement.

## The range

Each device has a range, by default 0 to twice its rating, and symmetric for a battery.

- **A fleet-wide floor** (the 24 kW) protects true readings from a wrong rating, and thereby protects false ones too. It is gone.
  The price is an upgrade step: a meter that sees more than the controllable load must be enrolled with its range. The
  simulator's statistical thermostat is such a meter (1.6 kW of load, 0.32 kW controllable), so the simulated fleet enrolls ranges.
- **An exact bound of 0** would flag the offset error of every idle current transformer. The tolerance is 50 W, rounded outward
  to whole Wh. That value is an assumption.
- The proposer writes the range into the log entry, only for devices that leave it, so that the readings log does not depend on the control log.
  An entry of format 2 replays with its symmetric limit.

## Clamp power, drop readings

Dropping depends on treatment: a meter that multiplies by 1,000 reads a valid 0 while curtailed. Live power is therefore clamped.
For readings, clamping would pay a device that uploads -23.9 kW its whole baseline, so they are flagged, and the verifier discards
all event readings of a device that has two.

## Qualification

Options, by reasoning; only the last was built:

| Where | Why not |
|---|---|
| In the first round | It reads 288 values per candidate before any command |
| A summary per device, updated when the readings log is applied | Decodes every chunk on the apply thread, which storms saturate; changes the snapshot; cannot forget a corrected reading or apply a new range |
| A bitmap in the control log | Not needed: a round commits its candidates, so nodes need not agree |
| A background scan on each voter | Chosen. A round tests one bit. After a restart, an event may precede the first scan. |

The first rule, "constant for 24 hours is faulty", was wrong three times before it ran:

1. It disqualifies every air conditioner after a mild day, and the whole statistical fleet, whose loads are constant.
2. "Unless most of the type is constant" fails after an event: the treated devices then vary, and the former controls are disqualified.
   That is selection by treatment. Only uncurtailed devices now count as peers, and only uncurtailed readings as history.
3. It then misses a stuck battery, because nearly all batteries are constant, at 0. Idle and other constant meters now have separate counts.

## Measured

`verification.FaultyMeterStudy 250000 8`, started in `simulator/` like the [dispatch studies](../docs/internals/dispatch.md): the fleet of `field-hold.yaml`, 30% treated
for an hour, 1% faulty meters of one kind, production qualification and verifier. Each cell is the mean change of verified over true
kWh, against the same appliances and arms with working meters, and in parentheses the worst of 8 seeds.

| Fault | Throughout the history | From the event's start | From its middle |
|---|---|---|---|
| Stuck at maximum | 0.00% (-0.07) | -1.01% (-1.23) | -0.48% (-0.60) |
| Zero | -0.08% (-0.15) | -1.02% (-1.12) | -0.49% (-0.55) |
| Frozen | -0.05% (-0.14) | -1.03% (-1.14) | +0.05% (+0.06) |
| Sign flipped | -0.07% (-0.17) | -0.24% (-0.29) | -0.20% (-0.24) |
| Times 1,000 | -0.04% (-0.12) | -0.23% (-0.28) | -0.20% (-0.24) |

A fault inside the range hides its device's shed, so 1% of meters cost 1%. A dead meter on a battery or charger looks idle and qualifies.

One survey of 135,000 devices with 288 readings each took 0.7 and 1.0 s on a busy machine, which extrapolates to 9-14 s for a region of 1.8M.
That rules out the first round, whose whole budget is 1.4 s.

I expected no working meter to be disqualified. 608 of 2,000,000 were, each with a modelled history of 0 for the whole day: the history of a water
heater draws its heating periods independently, and sometimes draws none. That costs 0.03% of the devices and no accuracy.
