# A replayed change of method undid a later one

**Found by** an independent test of results. After a change to `average_10` and one back, a replay of the first published `average_10` again, with no audit entry.

**Cause.** The idempotency key only deduplicated the audit entry, and the request then always ran.

**Fix.** The audit log orders the changes. A request runs only while the event's newest recorded change names its method.
Otherwise it returns the version that it published, or is refused. A replay of the newest change still runs, because that completes one that is pending.

**What failed.** An independent test of payments found two defects in the first fix. The request was recorded before the regions computed their views, so a refused one counted as the
newest change, and a replay of it or of an older one then changed the settlement. Now the views come first, and the entry records the refusal, which each replay gets too.
The search also parsed every entry's detail as JSON, and one that was truncated, through an `event_id` of 2,100 characters, made replays answer 500. It now matches the detail's prefix.

**Cost.** A replay reads the audit log back to the event's newest change.

**What remains.** Two changes that overlap in time can still reach a region in the other order. A refusal by release 0.2.0 is not marked in its audit entry, and counts as a change.

**Tests.** `ResultMethodTest.answersAReplayedChangeOfMethodWithoutUndoingALaterOne` and `ReplicaVersionLogTest`.
