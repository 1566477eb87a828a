# A resume deleted a former system's TxProfile of 0 A

**Found by** an independent test of the connectors' fixes.

**Symptom.** A listed 1.6 charger without a schedule, which an earlier CSMS held at 0 A, got 6 A and a clear 15 s after it connected, without any event. It then drew 32 A.

**Cause.** The resume of a charger without a schedule skipped the check of the transaction's origin.

**Fix.** In a transaction whose identifier is another system's, a resume needs [evidence of the connector's pause](reconnect-leaves-charger-suspended.md).

**Open.** The release of a move or rebuild names no event, like that of an enrollment. If the connector has paused such a transaction, and the charger no longer has the profile at its next connect, it sends the same messages
as one that the former system holds, and stays suspended until its next transaction. A fix needs the cell to tell these releases apart, which was not attempted.

**Tests.** `ForeignLimitsTest.keepsThePauseOfAFormerSystem` and `resumesItsOwnPauseInTheTransactionOfAFormerSystem`. `resumesItsOwnPauseInTheTransactionOfAFormerSystemAfterAReleaseWithoutAnEvent` is expected to fail.
