# A charger whose state was delayed stayed at its resuming limit

**Found by** an independent test of the connectors. Removed OCPP 2.0.1 chargers without a composite schedule that stay suspended after 0 A got 6 A for 60 s, and again 15 s later, although they charged.

**Cause.** Only the state `Charging` ended a resume attempt. In 2.0.1 it is a `TransactionEvent`, which is queued behind an unacknowledged clock sample.
`device remove` leaves the session attached, so `ProfileReconciler.recordDelayedState` did not apply. The cell refuses the readings of intervals after the removal with a reply that `ReadingUpload` cannot tell from a deferral,
so no later clock sample is acknowledged. An outage of the cell delays the state in the same way.

**Fix.** A triggered sample is not queued. While the newest one has a measured power of at least 700 W and a higher register than the one before, the charger does not count as suspended: the attempt ends, and none starts.
Any other sample with both values restores the reported state, so a stale power cannot leave a car without charge. **Cost:** a sample every 5 s during an attempt.

**Remains.** A removed charger's clock samples are still not acknowledged. A charger without a measured power, or with a register too coarse to rise between two samples, still gets the repeated limit while its state is delayed.

**Tests.** `ChargerQuirkTest.clearsTheResumingLimitWhenSamplesShowChargingBeforeTheState` failed before. `ResumeTrackerTest` covers a stale power and a standby power.
