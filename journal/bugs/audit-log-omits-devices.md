# The audit log omitted devices, and requests for a regional result

**Found by** an independent test of the operator's tools.

**Symptom.** A search found an export, rotation or removal of 200 devices by the first device but not by the last. A request for one
region's result version at the center had no entry.

**Cause.** The detail is cut at 2,000 characters, and only events and exemptions had subjects. The regional route had no auditor.

**Fix.** From format version 4 on, the decision keeps a bitmap of the devices, from which the subjects derive. The center audits the
regional route. A list of identifiers was rejected, because a search reads 1,000 records at a time.

**Cost.** One bitmap per such request.

**Test.** `HomesEndToEndTest.findsTheRequestsThatNamedADeviceAtTheEndOfALongList` and `auditsARequestForOneRegionsResult`.
