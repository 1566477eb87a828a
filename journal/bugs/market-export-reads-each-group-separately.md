# A market export of several dates read each group separately

**Found by** an independent test of [another fix](market-counts-member-without-baseline.md).

**How it showed.** With 150 members in 135 groups and 30% of the event's readings missing, the export of a two-date event took 18.5 to 27.5 s instead of 5.5 to 8.9 s, on a loaded machine.

**Cause.** Each group with missing intervals had an explainer of its own, which loaded all of its days.

**Fix.** A page of groups shares one explainer.

**Cost.** A page is read once more if any of its groups has missing intervals.

**Test.** `MarketBaselineTest.loadsReadingsAsOftenForEightGroupsAsForTwo`. Without the fix, eight groups took 110 loads and two took 44.
