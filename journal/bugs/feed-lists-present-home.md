# The feed listed a device under the home that it had at the time of the read

**Found by** a review of the fixes, and reproduced in a test of the feed.

**How it showed.** After an import gave a device another home, a reader that was behind told the new home of earlier events, and not the old one. A new feeder, a move or a removal changed past items too.

**Cause.** A change stores its scope, and a read resolved that against the present directory.

**Fix.** Before a device's home, labels or region change, `ListingHistory` stores them under the feed's last sequence. A read takes the first record at or after the change's sequence. A column says which devices can have one.
Storing each change's devices would cost up to 600 KB per change on the path of an emergency, and still lack their homes.

**Cost.** One record per changed device, at most once between two changes of the feed. A read of a change for feeders or substations now scans that column. Devices that changed before the upgrade have no record.

**Test.** `ChangeFeedTest.listsADeviceByItsHomeLabelsAndRegionAtTheTimeOfAChange`.
