# A copy of a sync diverted a device's pushes

**Found by** a review of the device protocol.

**How it showed.** A copy that arrived first from another address became the device's address, and the original was dropped as a replay. A cancel then waited for the device's next request.

**Cause.** No address is authenticated, and a router may change a device's at any time.

**Fix.** A node keeps the previous address. If an authentic request is replayed from there, both get the pushes until the next request. Going back to the previous address instead would let whoever won one race keep the pushes by
replaying, and taking the address of any replay would let a later copy displace the device.

**Cost.** Up to 8 more bytes per device for IPv4, and a comparison per request, which was not measured.

**Not fixed.** The copy still gets the reply, and it takes the pushes if the device has no earlier address at that node. Only a proof of the return path would prevent that, which needs a new message.

**Tests.** `DeviceAddressTest`: `pushesToDeviceWhoseSyncWasOvertakenByACopy` and `pushesToDeviceWhoseSyncsAreOvertakenByCopiesFromChangingAddresses`.
