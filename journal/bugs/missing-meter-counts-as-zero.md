# A missing revenue meter counted as zero

**Found by** an independent test of the ledger.

**Symptom.** Each home without meter readings added -28 Wh to its program's pool, so complete homes got nothing. A home whose second meter had never been read showed 30 Wh of shed, with full coverage.

**Cause.** Payments subtracted the device programs' Wh from a premises row that had measured nothing. A region learned of a meter only with its first reading.

**Fix.** An unmeasured premises row gives 0 and is listed as an omission, and the subtraction cannot make a partly measured one negative. A readings file and a meter file both send the regions every concurrent meter of their homes.

**Cost.** A meter file that adds a second meter to a home needs every region. A file of readings looks up each meter's home.

**Test.** `PaymentRunTest.addsNoNegativeEnergyForAHomeWithoutMeterReadings` and `ConcurrentMetersTest`.
