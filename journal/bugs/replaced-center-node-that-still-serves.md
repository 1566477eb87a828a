# A replaced center node that still served refused an emergency for good

**Found by** a review of [the fix that makes a replaced node answer 503](replaced-center-node-refuses-event.md), which named this case.

**How it showed.** In a center of two voters, the replaced one stays ready until its successor has joined. The region refused its calls, so it committed the refusal of an event, as if the region were cut off. In a larger center that can happen for up to a second.

**Cause.** The 503 depends on a flag that is polled, and that is unset while the other voters are no majority.

**Fix.** When a region gives no quote, the node reads the topology after a barrier, and answers 503 if that has removed it. Regions get the topology from the same log, so there is no window.
Deciding by the regions' `UNAUTHENTICATED` was the alternative. A region with an outdated topology could then block the events for all regions.

**Cost.** One barrier for a creation or amend while a region is unreachable. The reads of such a node still show the regions as unreachable.

**Test.** `ReplacedNodeEndToEndTest.aReplacedCenterNodeThatStillServesCommitsNoRefusal`.
