# An event deleted the limit that protects a charger's circuit

**Found by** an independent test of the connectors, after a reading of a charger stack's source. Chargers of OCPP 1.6 held an installer's maximum of 16 A. After a cancel, 8 of them drew 32 A. So did an exempt one that had only reported `SuspendedEVSE` for 15 s.

**Cause.** The connector wrote its profile with the same purpose and stack level, which replaces the other. The simulated charger had room for one profile, so no test could see that.

**Fix.** A curtailment is a [`TxProfile` that raises no other limit](../charger-profile-purpose.md); that entry has the costs. The simulated charger now ranks profiles by purpose and level, and has transactions and a composite schedule.

**Not repaired.** A limit that an earlier release has deleted is gone, and its installer must set it again.

**Test.** `ForeignLimitsTest`: 17 of its cases failed before. `ChargerSessionTest.limitsEachTransactionOfACurtailment` covers the new dependence on transactions.
