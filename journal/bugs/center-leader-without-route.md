# No cancel reached a region that only the center's leader could not reach

## How it showed

An independent test of replication cut the links from the center's leader to one region. A cancel stayed pending for all 60 s, while the other two
nodes reported the region as ready.

## Cause

Only the leader delivers, and it never gave up the leadership.

## Fix

Every center node already polls each region. It now reports each region that does not answer as a failed duty, and the [handover
rule](slow-leader-disk.md) moves the leadership to a node with fewer.

## Cost

If every center node lacks a different region, one region stays without deliveries.

## Tests

`LeaderHandoverTest`, `ImpairedLeaderTest.handsOverToTheVoterThatCanPerformTheDuty`.
