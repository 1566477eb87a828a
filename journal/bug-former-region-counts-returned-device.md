# A former region counts the readings of a moved device that has returned to normal (open)

**Found by** rerunning an independent test of the request history, which had passed before moved offline devices were credited.
North counted 7 intervals after the move for 3 of 34 moved devices. South counted none of them, and the devices were paid 0 Wh for 2-3 Wh of shed.

**Cause, by reading.** A reading without a status [goes to the former region](../docs/readings.md#moved-devices) for a lease after a move that ended a curtailment, until the new region selects the device.
That rule does not use the fact that the device has confirmed its release. Such intervals add noise, and any rebound, to the former event.

**Not tried.** Ending that period when the device first confirms a command of its new region. There is no test in the project yet.
