# After a large decrease, rounds curtailed more homes

**Found by** an independent test of dispatch, on real processes.

**Symptom.** A target of 200 constant loads was lowered to 50. The shed reached the new target, rose to 254% of it, and then stayed at 152%.

**Cause.** After a decrease by more than half, `ShedTrend` extrapolates the measured fall of the shed. For loads that return at once, that fall is
one step, which it took for a rate. The minimum on time then kept the added devices.

**Fix.** The forecast fall is limited to what the releases can still cause, plus the extrapolated fall that no command explains. Both are 0 once
constant loads have returned. For thermostats that restart over many minutes, the limit is above the measured rate.

**Test.** `TargetHoldTest.addsNothingAfterADecreaseHasReachedItsTarget`, with 100 to 20,000 devices and decreases of 10% to 95%.
