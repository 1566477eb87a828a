# Copies of a device's syncs kept every curtailment from it

**Found by** a review of the device protocol.

**How it showed.** After a device's address had changed, a third party delivered a copy of each request ahead of it. The copy took the reply and the pushes, and the original was dropped as a replay.

**Fix.** A node [answers a replayed sync](../gateway-refusals-and-addresses.md#copies-of-a-request) that comes from another address. Installed firmware does not change.

**Cost.** Such a device gets its commands with its keepalives, since the pushes still go to the copy's address. Whoever has one of a device's last 32 requests can tell from the reply's length whether it is curtailed, as an observer of its link already can.

**Tests.** `DeviceAddressTest.curtailsAndReleasesADeviceAtANewAddressWhoseRequestsAreOvertakenByCopies` and `answersReplaysWithNoMoreBytesThanTheyHave`.
