# A replayed change of method undid a later one

**Found by** an independent test of results. After a change to `average_10` and one back, a replay of the first published `average_10` again, with no audit entry.

**Cause.** The idempotency key only deduplicated the audit entry, and the request then always ran.

**Fix.** The audit log orders the changes. A request runs only while the event's newest recorded change names its method, which is checked before and after the regions compute
their views. Otherwise it returns the version that it published, or is refused. A replay of the newest change still runs, because that completes one that is pending.

**Cost.** A replay reads the audit log back to the event's newest change.

**What remains.** Two changes that overlap in time can still reach a region in the other order.

**Tests.** `ResultMethodTest.answersAReplayedChangeOfMethodWithoutUndoingALaterOne` and `ReplicaVersionLogTest`.
