# A lagging node stored readings of moved devices and revoked keys

**Found by** independent tests of client histories and of the device connectors, and before them by seed 200459 of the deterministic simulation. A follower
that was cut off during a move committed the device's later readings, which the new region stored too: 105 Wh were paid for 66. A paused follower stored
12 of 12 readings under revoked keys, and the true values then conflicted.

**Cause.** `UploadBatcher` took the owner and the key from the node's own registry, after a single read barrier since the start. The readings log does not
know the registry, and the verifier credited whatever its region had stored.

**Fix.** A batch waits for a barrier that starts after its last upload arrived. Each upload's key generation and the end of its ownership are then checked again,
and one that fails is deferred. Routing to former owners and the meter range follow the barrier too. The verifier also excludes every interval that its region did
not own, which repairs results over readings that are already stored twice. We rejected a check in the readings state machine: the two logs have no common order.

**Cost.** An upload waits for one barrier, which it shares with the sync replies. While the control log has no leader, readings stay on the devices even if the
readings log has one.

**What remains.** A release is stamped before it commits. If the commit takes longer than a reading interval, the former region can store a reading after the
stamp. It does not credit it.

**Tests.** `LaggingNodeUploadTest` (all 6 cases fail without the barrier) and `ResultParticipantsTest.creditsNoIntervalAfterAMove`. Seed 200459 passes.
