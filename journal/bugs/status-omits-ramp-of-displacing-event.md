# A device's status ended before the ramp that it was in

**Found by** seed 132 of the simulation. An event displaced a device and was cancelled with a ramp 0.3 s later. A node that had been paused showed the device as returning by 97 s, and it stayed curtailed until 146 s.

**Cause.** The first event's period [stays open](../curtailment-periods.md#a-ramp-of-another-event) through another event's ramp. A node without the device's confirmation showed that period's end, and ignored the ramp's.

**Fix.** The end of an unconfirmed release is never before that of the device's ramp.

**Test.** `DeviceStatusReaderTest.coversTheRampOfADisplacingEventOnANodeThatMissedItsConfirmation`.

**A changed check.** The same seed failed `OverrunModel`, which was a few hours old and took the ramp's confirmation as the end of the first event's overrun. The log cannot tell which curtailment such a device continues, and the product has kept the period open since seed 1957001.
The model now does so too, unless the displacing command was confirmed before the ramp. In this seed the first event was thus credited with shed of the second one's ramp, which no event is otherwise paid for.
