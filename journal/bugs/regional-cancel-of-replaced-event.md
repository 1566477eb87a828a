# A regional cancel of a replaced event answered 422, although it took effect

**Found by** an independent test of OpenADR.

**How it showed.** `ID-2` had replaced `ID`. A cancel of `ID` at the region's API released the devices, but answered that its new idempotency key
had been used for a different request.

**Cause.** The audit record lists the replacements too, and the region compared that record with the request.

**Fix.** `LocalOperations.commitAction` compares only the first recorded identifier, which is the requested one.

**Cost.** None.

**Test.** `LocalExemptionKeyTest.acknowledgesACancelThatAlsoCoversAReplacement`.
