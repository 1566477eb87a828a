# A device that was enrolled elsewhere during its removal was never redirected

**Found by** an independent test of request histories.

**How it showed.** Six devices were removed in north, and imported into south before north had confirmed. Both requests were acknowledged. All six
kept talking to north, which sent no redirect and stored no reading.

**Cause.** The import changed the destination in the directory only. North had the release with an empty destination, and redirects were sent only for a device whose removal was complete.

**Fix.** From format version 4, the import queues a redirect behind the release. The simulation now enrolls devices during their removal, and
converges only if every former region has a redirect. Before, it reinstalled such a device's credentials, which hid the missing one. With
`simulator/reverts/reenrollment-during-removal.patch`, seed 1 fails.

**Cost.** One outbox item per former region. A device that is already affected gets its redirect from `device rotate-key`, or from a removal and a new import.

**Tests.** `CenterRegistryTest.redirectsADeviceThatIsEnrolledElsewhereWhileItsRemovalIsPending`, and the property in that class, which now follows each redirect.
