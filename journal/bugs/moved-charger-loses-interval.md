# A moved charger lost the interval of its move

**Found by** an independent test of the connectors. Four of four moved chargers were paid 63 Wh of 102, with `missing_readings`.

**Cause.** Each region has its own registers. The source had the interval's first and the destination its last.

**Fix.** A node's answer to a merge names the device's former regions, until it has a register 7 days after the move. `RegisterTransfer` then merges their sets into the present region's, once per connection, and the usual steps derive the reading.
No register is merged before the first sync has shown which region has the device.

Sending the registers with the move was rejected: they are in another log than the move, and the source takes samples until the charger has left it.

**Cost.** One field of the link. For a week, each connection of a moved charger appends one more entry in each of its regions. A former region that is down delays one merge a minute by 8 s.

**Test.** `ScriptedRegionsTest.copiesTheRegistersOfAFormerRegion` and `storesRegistersWhileAFormerRegionIsDownAndCopiesLater`.
