# An import moved an event's payment to another home

**Found by** an independent check of request histories.

**Symptom.** An import changed `home_id` 20 s after an event's end. All 8 rows of the first result version credited the new home.

**Cause.** `EventParticipants` read home, feeder and metering from the present registry.

**Fix.** From format version 4 on, `RecordWriter` saves these fields before an import, redirect or adoption changes them, for each begun
event that has selected the device. A result has one row per device, so a device that the same event curtails in two homes is credited to
the first.

**Cost.** One record per changed device and event, in memory and in the snapshot. A later change discards those of events that ended 30 days
before.

**Test.** `ResultParticipantsTest.creditsTheHomeInWhichTheDeviceWasCurtailed`.
