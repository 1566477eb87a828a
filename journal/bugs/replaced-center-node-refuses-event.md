# A replaced center node refused an emergency for good, and answered 500

**Found by** an independent test of storage, which once saw status 500 from such a node. Repeating that on real processes showed the refusal too.

**How it showed.** One of three center voters was replaced, and its successor had not started. That node answered an import of readings with 500.
It refused an emergency with 409, because "regions=[north] are cut off", and so did the other nodes for the same idempotency key. North was ready throughout.

**Cause.** The regions refuse a node's calls once their topology omits it. An [earlier fix](replaced-node-keeps-serving.md) made such a node report that it is not ready, but its API still took requests.
It was still a member of the center's log, so it could commit the refusal. gRPC's `UNAUTHENTICATED` had no mapping to a problem.

**Fix.** A replaced node answers 503, so that a client tries another. Only the routes of the node itself and of its logs' members still answer. A peer's `UNAUTHENTICATED` is also a 503.

**Cost.** A client that knows only the replaced node's address can no longer cancel through it. It lost that node at the successor's start anyway.

**What remains.** A replaced node that still serves needed [another fix](replaced-center-node-that-still-serves.md).
The node also logs errors for its refused calls, and exits with status 70 once it has left the log. Ratis stops a replica in the same way for a removal and for an error.

**Tests.** `ReplacedNodeEndToEndTest.aReplacedCenterNodeLeavesAnEventToTheOtherNodes` got 409 before the fix, and `ProblemsTest` an internal error.
