# Rebalancing drained a region's share

**Found by** an independent test of dispatch, on real processes.

**Symptom.** A region delivered its share of 60 devices and had no spare one. Its share fell to 41, 30 and 22 within 140 s. A raise to 300, with a
capacity of 310, then delivered 272.

**Cause.** Above 95% of a region's capacity, the center split the whole target again. The region released devices, which left its capacity for their
minimum off time, and so it was at 100% again.

**Fix.** Only the share above 95% moves. Each round reports the devices in their minimum off time as `paused_watts`, and they count toward the 5% margin,
though never as capacity. The whole target is split again only if the regions together have no such margin.

A lower share overrides the minimum on time, as an operator's decrease does. That stays: the other regions add their part at once, so a region that
waited would overshoot.

**Cost.** A region that loses capacity stays near 95% of it, and gives up share in more and smaller steps.

**Test.** `RegionSharesTest.takesShareFromRegionWithoutSpareDevicesOnlyOnce`. Four tests had the proportional split as their expected value, and now have 95% of the capacity.

One of them, `ClosedLoopTest.movesShareAwayFromRegionThatLosesItsDevices`, required a share below 0.45 (in units of its `TARGET_WATTS`) after 65% had opted out.
That bound asserted the bug: the region's first share is 0.746 and its remaining capacity 0.754, so it had to release 40% of a shed that it could deliver. The
share is now 0.701, and the test requires 0.68 to 0.72, besides the unchanged 3% on the total shed. The bound of 0.45 holds at 80% of opt-outs.
