# A sample of the whole charger was acknowledged and kept only in memory

**Found by** an independent test of the connectors.

**Symptom.** A reconnect between a clock sample of `connectorId` 0 and the first sample of the outlet lost its interval.

**Cause.** Such a sample may be of the home's meter, so it cannot be stored as a register before one of the outlet vouches for it.

**Fix.** The device's `RegisterSet` has a separate list of unverified samples, which gives no reading. The sample is acknowledged once it is there, and a later connection decides it.
Withholding the acknowledgement was rejected: a 1.6 charger sends its outlet's sample only after that answer, and drops a message after a few errors.

**Cost.** Two fields of `EncodedRegisters`, with up to 1,024 samples for a charger that reports no outlet.

**Test.** `ScriptedChargerTest.storesTheWholeChargersFirstSampleBeforeItIsAcknowledged`.
