# Meters that failed during an event raised no alarm

**Found by** a review of changed tests. The test of the alarm `dead_meters` had gained a change of leader, without which it failed.

**How it showed.** In the closed loop, half of the thermostats' meters failed after the first round. The event shed more than it measured, and had no alarm after 37 minutes.

**Cause.** `ThermostatActivity` remembered for the whole event that a control had once reported running. Only a new process forgot that.

**Fix.** It remembers a start for 30 to 35 minutes of observation, which is what a new process has when it first decides. The margin for hidden shed uses the same count.

**Cost.** Seven bitmaps of the controls per event instead of one. Without a day of history, thermostats that have been switched off for that long widen the margin. The excess itself stays until an operator lowers the target.

**Test.** `FieldControlTest.raisesAlarmForMetersThatFailUnderTheFirstLeader`.
