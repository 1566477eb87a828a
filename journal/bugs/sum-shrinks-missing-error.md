# A sum of regions lost most of the error of their missing readings

**Found by** a [review of changed tests](../review-of-changed-checks.md). An exact limit on a sum had become "greater than the former limit", which one region alone satisfied.

**How it showed.** Two regions, each with 1,800 ± 2,352 Wh extrapolated from one of three intervals, had a sum of 3,600 Wh with an upper limit of 4,731 Wh.

**Cause.** The [error of missing readings](biased-totals.md) was stored inside the standard error, divided by the region's Student's t and extrapolation so that the limits would cancel both.
The sum multiplied it by its own factors. Its t is lower, and so is its extrapolation if other regions are complete.

**Fix.** The error is a field of its own, `coverage.missing_error_wh`, and the limits add it. A region's limits stay the same, but for rounding. Regions' errors add linearly, as they do among the devices of one region.

**Cost.** One optional field in manifests of method version 3. `standard_error_wh` no longer contains the term. No payment changes.

**Tests.** `ControlGroupTest.extendsTheIntervalToTheShedOfMissingReadings`, whose sum had 4,731 Wh without the fix, and `keepsTheErrorOfMissingReadingsInASumWithACompleteRegion`.
