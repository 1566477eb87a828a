# Market settlements had their own rules for readings

**Found by** independent tests of the ledger and of a season's operation.

**How it showed.** Signed exports were 25% to 67% low: with missing readings on baseline days, an earlier event, hourly meters, or a gap between occurrences. An event off the grid was charged for whole intervals, and a sum above 2³¹ Wh got no answer.

**Cause.** The region added the members' readings first, and gave the verifier one meter without the event's facts, exclusions or long rows. An interval with 90% of the readings counted as complete.

**Invariant.** On loads without noise, a resource's performance is the total of the verifier's rows for its members.

**Fix.** `ResourceMembers` takes the members from the roster, with the shares and exclusions that results use. The verifier reports which inputs it can use of each (`InputShape`).
Only members with equal shapes are added, so a sum hides nothing. A sum that overflows is split. The commitment covers the dispatched milliseconds.

| Option | Why not |
|---|---|
| Add each member's own row | Each member's highest days bias PJM's baseline upward, and the markets define it on the sum |
| One sum, of the days that every member has | A large resource has no such day |
| One sum, with missing readings filled in | A second set of rules again, and one curtailed member would leave all unadjusted |

My first version lost the rule for faulty meters, because a sum has no impossible readings (`countsNoReadingOfAFaultyMeter`).

**Cost.** A region reads its whole roster for each resource, which was not measured. A member with a rare pattern of missing days is a group of its own, and has the bias of its row in a result.
The center's directory still chooses the region that measures a revenue meter, and gives `device_count`. The groups' own ratios were [a regression](market-group-has-own-ratio.md).

**Test.** `MarketAgreementTest` checks the invariant in 60 seeded histories. `HourlyPerformanceTest.commitsOnlyTheDispatchedTime` has the gap and the rounding.
