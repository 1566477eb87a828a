# The OpenADR report of a lost event reached up to the rebuild

**Found by** an independent test of restores, on real processes.

**Symptom.** An event with a window of 30 s was reported as `PT1M20S`, up to the rebuild of the region that had lost it.

**Cause.** That region's result has an empty window at the time of the rebuild, and the report spanned the windows of all regions.

**Fix.** The report spans only windows that are not empty. If all are empty, it has no duration, and starts with the lost period if there is one.

**Rejected.** Moving the empty window itself. The same code places the windows of published results, and the stages that count from the rebuild leave time to import the lost readings.

**Cost.** None. The period of an earlier report changes if one of its regions had an empty window outside the others.

**Test.** `ServerTest.reportsThePeriodOfALostEventInsteadOfTheTimeOfTheRebuild`.
