# A removed device is never released, and its late usage is lost

**Found by** an independent test of the connectors.

**Symptom.** A device that was removed while its batch adapter was down kept about 700 s of curtailment after a cancel. Of devices removed after an event, 9 of 9 rows lacked its intervals.

**Cause.** A node listed only owned devices, and the adapter stopped a device's usage at its removal.

**Fix.** A node also lists a departed device while it may hold a lease, and a removed one for 48 hours. The adapter ends only a schedule that ends by the departure, since a later one is the new region's.

**Cost.** A removed device keeps syncing for 48 hours.

**Test.** `ConnectorHubTest.listsARemovedDeviceWhileItMayHoldALease`, `CloudAdapterTest.endsOnlyItsOwnScheduleOfADeviceThatLeftBeforeItsStart` and `copiesTheUsageOfARemovedDeviceUpToItsRemoval`.
