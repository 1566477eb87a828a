# A higher priority got no device on a fully used feeder

**Found by** an independent review of dispatch.

**Symptom.** An event of priority 51 to 89 selected none of the 20 devices of a feeder that a lower priority had all curtailed.

**Cause.** A stratum without controls was held out whole from every event but an emergency, because its shed cannot be measured.

**Fix.** The devices that the event may displace are no longer held out. They are curtailed already, so no further home is affected by the selection.

**Cost.** The live shed of that stratum is the expected one, with a standard error of 100%, as for an emergency.

**Test.** `SelectionTest.takesDevicesFromAFeederThatALowerPriorityHasFullyUsed`.
