# A change of method after retention destroyed an event's baselines

**Found by** an independent test of results. 105 days after an event, `change-method` signed 0 Wh for a true 544. After the change back, every row lacked its profile, although
those readings were still pinned.

**Cause.** Only the settlement's method pins readings. Another method's look-back was silently shortened to the first expired partition, and each version inherited its
predecessor's look-back.

**Fix.** A version starts from the longest look-back of the event's versions, which also repairs events that were already damaged. A shortened look-back is stated in the
reason, and is refused if it leaves fewer days than the method selects from. If a changed holiday would need an expired day, the version keeps the settled calendar.
We rejected pinning the readings of all methods: ERCOT's reads whole days, so retention would delete almost nothing.

**Cost.** Once its baseline days have expired, another method can no longer be viewed or chosen.

**Test.** `ResultVersionsTest.refusesAMethodWhoseBaselineDaysHaveExpiredAndKeepsTheSettlement`.
