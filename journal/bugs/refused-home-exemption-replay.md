# The replay of a refused home exemption got 422 at a region

**Found by** an independent reading of the region's refusals, and reproduced in a test.

**Symptom.** A region refused the exemption of an unknown home with 404. Once another spelling of that home was enrolled, the replay got "used for a different request".

**Cause.** The refusal's fingerprint covered the spellings that the cell had added to the request.

**Fix.** It covers only the requested homes.

**Cost.** One copy of the request. Not timed.

**Test.** `LocalExemptionKeyTest.replaysTheRefusalOfAHomeAfterAnotherSpellingIsEnrolled`.
