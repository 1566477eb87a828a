# Devices that never began were charged an event and a rest

**Found by** an independent test of dispatch, on real processes.

**Symptom.** After a scheduled event that curtailed nobody, the next emergency got 50 or 53 of 85 devices.

| Trigger | Cause | Fix, from format version 4 on |
|---|---|---|
| A cancel with a ramp before the begin | The devices stayed assigned during the ramp, and only a released device is waived | A ramp releases the devices that have not begun at once |
| One scheduled event took devices from another | A displacement always started a rest | It keeps the earlier release time if the holder could not have begun either |
| A move or removal before the begin | The transfer record is written with the release, before the device can confirm it | The source already waits for that confirmation. It now commits the waiver, and takes the charge out of the record that it answers with |
| A scheduled event took running devices, and was cancelled | See [that bug](scheduled-event-stops-running-shed.md) | It no longer takes them before its begin |

**Cost.** A move of devices that are waiting for a scheduled begin takes one more query and one more log entry. A device that is offline during
its move stays charged, even if it reaches its new region before the begin.

**Tests.** `ProgramUsageTest.releasesUnstartedDevicesAtOnceDespiteARamp`, `startsNoRestForADeviceThatOneScheduledEventTookFromAnother`, and
`ControlLogTest.transfersNoChargeOfDeviceThatConfirmsItsReleaseBeforeScheduledBegin`.
