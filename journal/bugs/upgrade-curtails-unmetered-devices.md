# The upgrade from f5ea7f3c began to curtail unmetered devices

**Found by** reading the upgrade steps.

**Symptom.** Up to f5ea7f3c, no event selected a device with `metering` `none`. After the upgrade they did, unless the operator had opted them out. A device that was between two regions also rested up to 15 minutes too little.

**Cause.** The conversion changed the meaning of a stored value, and dropped a transfer record's `rest_delay_seconds`.

**Fix.** A log that goes from version 4 straight to version 6 gets two more steps. Each region opts its unmetered devices out, as a local action of the principal `upgrade`, which `exemption remove` ends. A transfer record keeps its delay.
A log with the checkpoint of version 5 converts as it did, because its replicas must agree and its operators have used those devices since.

**Rejected.** Selecting an unmetered device only in a home with a revenue meter would stop devices that 44df8a5a dispatches.

**Tests.** `MigratingStateMachineTest.optsOutTheUnmeteredDevicesUnlessVersion5HasRun`, `OwnershipStepsTest.countsTheRestOfAMovingDeviceFromTheEndOfItsLease`.
