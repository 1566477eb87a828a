# ERCOT's ratio came from the few members that had the adjustment period

**Found by** reading, and then [reproduced](../reproduced-payment-issues.md). Of 20 chargers, only the one that charged before the event had all readings of the adjustment period. The resource's performance was 5,464,196 Wh for a true 60,000.

**Cause.** The ratio has no bounds, and is that of the groups that have the period, however few they are.

**Fix.** No ratio applies unless those groups have half of the period's expected load. Loads are not negative, so the ratio is then at most twice that of complete readings.

**Cost.** The market's rule has no such threshold; it assumes complete data. Below it the baseline is unadjusted, as it already was for each member that lacks the period.

**Test.** `MarketBaselineTest.takesNoUnboundedRatioFromASingleMember`, which had been expected to fail.
