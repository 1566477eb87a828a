# The CLI threw against a center of 0.1.0

**Found by** an independent test of the operator's procedures.

**Symptom.** During the upgrade, `event status`, `audit list` and `readings import` ended with a `NullPointerException`.

**Cause.** The responses lack the alarms, audit subjects and import problems that later releases added.

**Fix.** The response records read those fields as empty. A default for all lists was rejected, because an absent scope list has a meaning.

**Cost.** None.

**Test.** `EarlierResponsesTest`.
