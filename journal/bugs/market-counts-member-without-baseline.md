# A market counted a member on a date without a baseline

**Found by** reading the code, and then reproduced in a unit test.

**How it showed.** An event ran on a Friday and a Saturday, and one of two members had no weekend in its history. The signed export counted both as measured on Saturday, although only one's energy was in it.

**Cause.** A group that was measured on any date counted in every interval with a reading.

**Fix.** A group counts only where its baseline is defined.

**Cost.** In an event with several dates, a page of groups with missing intervals is [read once more](market-export-reads-each-group-separately.md).

**Test.** `MarketBaselineTest.countsAMemberOnlyOnTheDatesWithABaseline`.
