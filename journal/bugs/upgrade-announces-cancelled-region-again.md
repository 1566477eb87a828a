# After an upgrade, the feed announced an event to a region that had cancelled it

**Found by** an independent test of the fix for [pending changes](feed-announces-pending-changes.md).

**How it showed.** A region cancelled a running event at its own API. After the upgrade its homes got `event_scheduled`, `event_started` and `event_cancelled` again.

**Cause.** A notice of format version 5 omits such a region from its audience, and `EventChanges` took it for a region that had never been announced.

**Fix.** A locally cancelled region that such a notice omits counts as closed. No stored format changes.

**Test.** `ChangeFeedTest.announcesNothingToARegionWhoseLocalCancelPrecedesANoticeOfFormatVersion5`.
