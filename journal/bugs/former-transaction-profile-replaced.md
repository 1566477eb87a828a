# A curtailment replaced the TxProfile of a former system

**Found by** a reading of the code.

**Symptom.** A 1.6 charger that changed its CSMS during a charge with a 16 A `TxProfile` drew 30 A after a release.

**Cause.** In 1.6 a profile replaces another of its purpose and stack level. 2.0.1 rejects it.

**Fix.** The connector's transaction identifiers are their start in seconds, so it recognizes its own. In any other transaction it writes only if the composite schedule allows 90% of the rating for a day, or if the profile there is known to be its own.
Without a schedule, a draw of that much is the evidence. Otherwise the charger is excluded until its next transaction.

**Cost.** One more call per connection in such a transaction. A charger with a lower installed limit that never names its transaction is excluded from a reconnect until its next charge.

**Open.** Without a schedule, a former `TxProfile` that limits only later is still replaced. Excluding every such transaction would exclude, after each reconnect, all such chargers that do not name theirs.

**Test.** `ForeignLimitsTest.keepsTheTransactionProfileOfAFormerSystem`.
