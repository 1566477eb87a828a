# Late appliances and imperfect meters in the simulator

## Problem

Simulated appliances obeyed within the command call and metered exactly, which hid the controller's assumptions. The first run of a
shortened `field-hold.yaml` on real processes (20,000 devices, 1% faulty meters, the controller that assumed an instant response, no
clamp) shed 14.3 MW for a target of 3.2 MW. When 0.25% of the meters began to multiply by 1,000, it reported 30.6 MW.

## Decision

The delay (`Actuator`) and the meter (`Meter`) are optional parts of `Appliance`, so the fleet, the closed loop and the verification studies cannot differ.

- **A timer per delayed command** in each driver was the alternative. There are three drivers, and 1.2M more timers in a burst would distort reach times.
- **A wrapper around the appliance** does not see the minute steps, which minimum on and off times, runtime and refresh samples all need.

An appliance stays lazy: advancing it applies a due command at its own time, so no value depends on when the simulator looks. A device without these keys
has two null references.

Details that were easy to get wrong:

- A resident's override has no release delay, and a resident does not override a curtailment that is already released.
- A battery keeps discharging during its ramp after a release, so it stops one ramp's energy above its reserve.
- `start_at_s` counts from the timeline's start, which is unknown while devices are built. Faults read it from one shared value.
- "Stuck at maximum" reports the maximum of the enrolled range. That is the hardest case, because no single value is impossible.
