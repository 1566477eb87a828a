# The earlier of two overlapping changes of method could settle an event

**Found by** reading the fix of [replayed changes](method-change-replay.md).

**Cause.** The center checked the audit log for a later change, and then called the regions. Nothing ordered the calls.

**Fix.** A change carries the sequence of its audit entry, which also grows across a restore. The region records the highest per event when the attempt begins, and refuses a lower one.
Recording it with the version would miss a change to the present method, which publishes none. Checking again at the center afterwards would not survive a crash.

Release 0.2.0 audited a change before it could be refused, so the replay of one ran it. Such a replay now returns the version that it published, or is refused, and never runs.

**Cost.** A change that was `pending` during the upgrade needs a new key.

**Tests.** `ResultMethodTest.keepsTheLaterOfTwoOverlappingChangesOfMethod`, now on the real audit log, and `ReplicaVersionLogTest.reportsTheReplayOfAChangeThatRelease020Recorded`.
