# A restored center changed an acknowledged target

**Found by** an independent test of the operator's tools.

North cancelled its share at its own API. After the backup, the target was amended from 0.18 to 0.072 MW. The restored center showed 0.126 MW, and setting
0.072 again cut south's share to 57%.

**Cause.** The recovery took the sum of the regions' shares as the target, but an amend leaves a closed or unreachable share as it was.

**Fix.** Each delivery has the event's whole target, `total_target_watts`, and the recovery reads it from the newest revision. An event that an earlier release
delivered lacks the field, and still gets the sum.

**Test.** `RestoreTest.recoversATargetThatWasAmendedAfterARegionCancelledItsShare`.
