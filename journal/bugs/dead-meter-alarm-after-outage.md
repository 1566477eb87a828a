# Healthy thermostats raised the alarm for dead meters after an outage

**Found by** an independent test of the clients. It was a regression of [the alarm for meters that fail during an event](dead-meter-alarm-needs-new-leader.md).

**How it showed.** 320 thermostats at a duty of 40% were offline for 42 minutes. On their return the event had `dead_meters` for 5 minutes.

**Cause.** A start was forgotten after 35 minutes, also for a device that nobody observed. Every idle thermostat then counted as never running, which also widened the margin. Devices that were offline from the event's start had always counted so.

**Fix.** `ThermostatActivity` counts, for each device, the 5-minute parts in which it reported without a start. Six of them make it suspect. A part in which it was silent, or used by another event, does not count.

**Cost.** Nine bitmaps of the controls per event instead of seven. An outage delays the alarm by its length.

**Tests.** `ThermostatActivityTest`.
