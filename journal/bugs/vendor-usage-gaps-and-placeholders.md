# A vendor's usage is lost, or a placeholder is paid

**Found by** an independent test of the connectors.

**Symptom.** Backfilled intervals were never fetched: 250 of 651 Wh were credited. `USAGE` 0 with `DATA_QUALITY` `MISSING`, and the running total of an unfinished interval, each earned about 600 Wh for no shed. One `energy_wh` of 9.5 stopped the readings of 39 other devices.

**Cause.** The batch adapter kept one cursor per device, checked only an interval's start, and parsed an answer as a whole. The OpenADR server read no quality.

**Fix.** `UsageCursor` stores the periods that it has, and requests gaps again for 48 hours. An interval must end by `usage_until_ms`. A bad value affects only its own interval. The server omits a value that is not declared or implied to be measured; an upload has no flag for an estimate.

**Cost.** A permanent gap is requested about 60 times, with all intervals after it. Gaps that an earlier version skipped are not recovered.

**Test.** `CloudAdapterTest.copiesIntervalsThatArePublishedAfterLaterOnes`, `storesNoIntervalBeyondThePublishedTime` and `keepsTheOtherIntervalsOfAnAnswerWithAnOddValue`; `VtnAdapterTest.storesOnlyMeasuredUsage`.
