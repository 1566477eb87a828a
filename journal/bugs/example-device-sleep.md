# The example device misplaced energy after a sleep

**Found by** an independent test of the device protocol, by reading, and reproduced in a test.

**How it showed.** After a sleep across an interval's end, that reading had the energy of the whole sleep, and the next one lacked it.

**Cause.** It closed an interval with the meter's total at the time when it noticed the end.

**Fix.** It computes the total and the curtailed time at the boundary, from the power during the sleep.

**Cost.** None.

**Test.** `examples/test_mqtt_device.py`.
