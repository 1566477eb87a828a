# Imports and corrections missed the region that an offline device obeyed

**Found by** two independent tests of payments. The imported shed of a device that was moved while offline was paid to nobody. A correction that followed the refusal's advice, and named the new region,
was acknowledged and changed no payment: 52 Wh for 22, if it preceded the upload or the device had moved twice.

**Cause.** Files bypassed the routing of uploads. Naming the new region switched its check off, although it credits none of these intervals.

**Fix.** The rows of an import that count go through `OwnerRoutingSink`, and keep their `split` marker. Rows that conflict with a local value stay, since they would be the first value elsewhere.
The new region refuses such a correction whether it is named or not. A reading that is not there yet is imported first, which takes it to the right region.

**What remains.** The new region does not know the former one's values, so it reports a forwarded row as counted, also when it repeats or conflicts there.

**Tests.** `ReadingForwardingTest.forwardsAnImportedReadingOfADeviceWhoseMoveEndedACurtailment`, the two tests after it, and `takesACorrectionThatPrecedesTheUploadOnlyWhereItCounts`.
