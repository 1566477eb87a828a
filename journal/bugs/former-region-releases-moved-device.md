# A former region's batch adapter released a moved device

**Found by** an independent test of the connectors.

**Symptom.** After a pause during a move, the adapter saw the destination's schedule in the vendor's list, and released it. The destination restored it a second later.

**Cause.** A release needs no read barrier, and the adapter took every schedule of an attached device for its own.

**Fix.** Before it releases a schedule that it has not sent, the adapter syncs the device. An answer with a destination ends the attachment, and an ended attachment releases only the schedules that were known to be its own.
If the cell does not answer, it still releases.

**Cost.** Such a release, as after a restart, waits for a sync and the next list, about 2 s.

**Test.** `CloudAdapterTest.releasesAScheduleThatItHasNotSentOnlyIfTheDeviceIsStillItsOwn`.
