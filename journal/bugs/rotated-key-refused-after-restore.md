# A key that was rotated after a restore was refused as wrong during a move

**Found by** an independent test of the operator's tools.

**Symptom.** The destination answered a valid MQTT key with "bad user name or password" while the redirect was ahead of the adoption.

**Cause.** The gateway tries the first 64 generations for a device that it does not own. After a restore of the center, generations derive from the clock.

**Fix.** A cell whose epoch derives from the clock calls no such key wrong. Trying every hour's generation would cost thousands of HMACs per login.

**Cost.** After a restore of the center, an unknown device gets "server unavailable". A wrong key of an owned device is still refused as wrong.

**Test.** `LoginTest.refusesNoKeyOfAnArrivingDeviceThatWasRotatedAfterARestoreOfTheCenter`.
