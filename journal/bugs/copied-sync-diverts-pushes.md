# A copy of a sync diverted a device's pushes

**Found by** a review of the device protocol.

**How it showed.** A copy that arrived first from another address became the device's address, and the original was dropped as a replay. A cancel then waited for the device's next request.

**Cause.** No address is authenticated, and a router may change a device's at any time.

**Fix.** A node keeps the previous address. If an authentic request is replayed from there, both get the pushes until the next request. Going back to the previous address instead would let whoever won one race keep the pushes by
replaying, and taking the address of any replay would let a later copy displace the device.

**Cost.** Up to 8 more bytes per device for IPv4, and a comparison per request, which was not measured.

**Not fixed.** The copy takes the pushes if the device's address is new to that node, so commands [arrive with its keepalives](copied-sync-blocks-commands.md). The node then sees the same bytes from two unknown addresses, in the same order as when a third party replays a device's request.
Pushing to both would only make the third party send two copies. A proof of the return path would not stop one who also relays it, so the rest is what any party on the path can do by dropping datagrams.

**Tests.** `DeviceAddressTest`: `pushesToDeviceWhoseSyncWasOvertakenByACopy` and `pushesToDeviceWhoseSyncsAreOvertakenByCopiesFromChangingAddresses`. `pushesToDeviceWhoseSyncFromANewAddressWasOvertakenByACopy` is expected to fail.
