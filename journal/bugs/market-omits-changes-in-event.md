# A market ignored a move or a change of home during the event

**Found by** an independent test of markets and payments.

**How it showed.** Homes that moved to another region and were curtailed there counted 0 Wh, for a true 454. A device that changed homes counted whole for its first.

**Cause.** One region measured a revenue meter: the owner of the home's first device at the start, even if the event had no share there. A device had only the first home of its roster.

**Fix.** At each time, the event's region that owns the home's first device among them measures the meter (`MeterRegions`), and the others exclude that time. A device counts in the intervals that its result row gives to the resource's homes.

**Cost.** A long row that spans the change counts on neither side. A device that was never curtailed stays with its first home.

**Test.** `MeterRegionsTest` and `ResourceMembersTest`.
