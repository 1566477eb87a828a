# Delivering from the center to the regions

## Problem

The center must give each region its events and registry changes through partitions and its own leader changes. A
deposed leader may still be sending. The path from a request to a region's commit is part of reach time.

## Events: reconcile a state, do not queue messages

Each share has a desired revision and a delivered revision, both in the log. The leader sends the newest state wherever
they differ. A region that missed a create and two amends gets only the cancel. Deliveries run in parallel, also within
one event, so a cancel never waits for an amend in flight. The deliverer waits on a condition that every applied entry
signals; there is no polling interval on this path.

One delivered revision was not enough. A region that cancelled locally answers an amend without applying it, and with one
number the amend would have been reported as in effect there. A share therefore also records the revision that the region
holds, and the answer lists such a region as refused.

## Registry: one ordered outbox per region

Options considered:

| Option | Why not |
|---|---|
| The request thread calls the region | A crash between the directory's commit and the region's leaves a device that only the center knows. An exemption for it is then skipped by the region, and a repeated import enrolls it without the exemption. |
| Reconcile each kind separately, like events | Enrollment, exemption and move depend on each other's order. Each pair would need its own argument. |
| An ordered outbox in the log (chosen) | One argument: a region applies items in order, and ignores a sequence that it has passed. |

Two problems followed from the choice.

**Size.** Full records in the outbox would hold a whole import in memory for a cut-off region. Items name devices by
bitmap instead, and the message is built from the directory when it is sent. That also made a rebuild nearly free: it
enqueues the whole region once more.

**Head-of-line blocking.** A region answers an exemption only when it is in effect on the devices, after about 12 s. Sent
strictly one at a time, ten exemptions could take two minutes, and the tenth device would stay curtailed for that long. The next
item now goes out as soon as the region's status shows the previous one committed, and answers are recorded in order.
`ReconciliationTest.sendsAnExemptionWhileAnEarlierOneIsNotYetInEffect` holds this. An exemption still queues behind the
batches of a running import; it is reported as pending meanwhile.

Recording in order is what makes an exemption safe during a move. It goes to the source, behind the release. The source
skips the device, but the answer counts only after the release has been recorded, and by then the adoption is queued and
will carry the exemption. A property test interleaves imports, moves, removals, exemptions, single deliveries and
restarts against real region state machines, and checks for one owner and no owner without an acknowledged exemption.

## Refusals

A refusal that depends on state or time is committed before it is sent. Otherwise a retry could be accepted after the
operator was told "never". For the same reason a failed append is reported as unknown even when the log knows that this
entry will never commit: another attempt with the same key may. Only malformed requests are answered without an entry,
since a replay fails in the same way.

## Latency

A quote waits 4 s so that it outlasts an election, which would delay every all-region event by 4 s while one region is
cut off. Each center node polls each region's status once a second, and a region whose last poll timed out gets 0.5 s.
The polls also keep the connections open. An event scoped to feeders quotes only the regions that have them.

An amend scales the present shares and asks for no quote, which saves a round trip. The next rebalance corrects a region
that was pushed near its capacity.

Measured with curl, a new TLS connection each time, on a shared 32-core machine with a load average near 15: 3 center
nodes, two regions of 3, four devices, one run.

| Request | Time |
|---|---|
| First create after the start | 414 ms |
| Later create | 111 ms |
| Amend | 125 ms |
| Cancel, including the region's send window | 448 ms |

Because of the first row, a node now runs one event through its own services on a private in-memory log after it starts.
Afterwards, with one node per site, the first create took 224 ms and the second 168 ms, but the load average was 300, so
the gain of the warm-up has not been measured properly.

The client first tried nodes one after another with a timeout of 25 s, which must exceed the wait for an exemption. A
center node that lost power would have held a cancel for that long on a pooled connection. A request with an idempotency
key now also goes to the next node after 1 s.
