# One device halts a node with two datagrams

**Found by** an independent test of the device protocol, with a CoAP client of its own.

**Symptom.** In a new session a router probe overtook the first sync. The node exited with status 70 after an
`ArrayIndexOutOfBoundsException`. The device then did the same to the next node, and the cell lost its quorum. The shipped agent
probes only after a reply, so no test had sent this order.

**Cause.** An overtaken sync must not move the device's push address, so it skipped `SessionStates.recordSync`, which also grew the
per-slot arrays. Its reply then indexed them. `WorkerThread` turned any exception into a halt.

**Fix.**

- An overtaken sync records the contact, which grows the arrays. If the device has no push address yet, it also sets one. Otherwise the device
  would get no push until its next sync.
- An exception while a message is routed or handled drops that message. It is counted in `messages_failed`, and logged at a bounded rate.
  The handler is in `WorkerThread` and not in the core, so the deterministic simulation and the fuzz test still fail on any exception.
  An `Error` still halts the node.

**Cost.** One more comparison for an overtaken sync.

**Tests.** `MessageOrderTest` has the reported order, and a seeded fuzz test of handshakes, syncs, probes, uploads and confirmations with reordering,
duplicates, restarts, key rotations, moves and cut-offs. Before the fix, 1 of its 60 seeds found the same exception. After it, 700 seeds found none.
`WorkerThreadTest` ended its JVM before the fix.
