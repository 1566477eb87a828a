# Large exemptions that waited for a region made others fail with status 429

**Found by** an independent test of the fixes for overload, by reading.

**How it showed.** Each large request held its bytes of the body budget for up to 18 s while a region was cut off, and the next one waited only 10 s for them.

**Cause.** `ExemptionAdmission` limited the waiting requests by number alone.

**Fix.** It also limits them to half of the budget. A further request is committed and answered as `pending` at once. Returning the bytes at the commit would have left the parsed requests in the heap without a bound.

**Cost.** Such a request must be repeated to learn that it is acknowledged. The size is estimated from the identifiers.

**Test.** `ExemptionAdmissionTest.letsLargeRequestsWaitWithOnlyHalfOfTheBodyBudget`.
