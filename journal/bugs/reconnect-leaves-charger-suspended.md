# A reconnect after a release left a vehicle without charge

**Found by** an independent test of the connectors' fixes.

**Symptom.** Chargers that stay suspended after 0 A reconnected within 15 s of their clear, and 5 of 5 still drew 0 A 100 s later. It affected 1.6 chargers that do not name their transaction
and allow less than 90% of their rating, and unlisted chargers without a schedule that 44df8a5a had probed.

**Cause.** The only evidence of the connector's pause was a clear with the result `Accepted`, which a later connection does not get. Without it, the guards of other systems' limits blocked every resume.

**Fix.** The invariant: a charger that the connector may have paused is resumed, and where that cannot be known, charging comes first. The event of a connection's first directive is evidence too. The cell keeps it through reconnects, restarts and upgrades.
An unnamed transaction no longer blocks a resume. `ProfileReconciler.isResumeAllowed` has the whole rule.

**Cost.** An unlisted charger without a schedule that was once in an event, and whose default is 0 A, gets 6 A for a few seconds at a connect. A suspended charger that names no transaction can lose a former system's `TxProfile`.

**Open.** The release of a move or rebuild names no event. After it, an unlisted charger without a schedule that no longer has the connector's profile is not resumed.

**Tests.** `ForeignLimitsTest.resumesAnUnnamedTransactionWithALowerLimitAfterAReconnect` and `ChargerQuirkTest.resumesAnUnlistedChargerWithoutAScheduleThatStillHasAPause`.
