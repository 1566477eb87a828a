# A region refuses the replay of an earlier release's cancel

**Found by** an independent test of the recovery tools.

**Symptom.** A cancel at a region of f5ea7f3c was repeated with its key after the upgrade, and was refused as a different request.

**Cause.** The replay has `is_ramp_limited`, which that release did not record.

**Fix.** The comparison ignores its absence if no cancelled event has a ramp limit. Setting it in the migration was rejected, because 44df8a5a has converted such records already.

**Cost.** A key of an `immediate` cancel of such an event is also accepted without `immediate`, which has the same effect.

**Test.** `LocalExemptionKeyTest.replaysACancelWithoutIsRampLimitedUnlessItsEventHasARampLimit`.
