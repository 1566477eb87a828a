# Groups of two vendors with one name count as one

**Found by** an independent test of the connectors.

**Symptom.** Two vendors numbered their groups from 1. One vendor's opt-outs released 40 of 40 devices of the other.

**Cause.** `RandomizationUnits` keyed a group by its name alone.

**Fix.** The key includes the connector. A name that only one connector uses keeps its rank key, so the upgrade changes no other selection. Entries of version 5 replay with one namespace.

**Cost.** A rank key of a grouped device needs a lookup of the name's first device. This was not measured.

**Test.** `VendorGroupTest.keepsAnotherConnectorsGroupsOfTheSameNamesApart`.
