# An exemption stays pending while a divided group is assigned

**Found by** an independent test of the fix.

**Symptom.** In an emergency in north, a new member of a curtailed group was enrolled in south and exempted. The vendor released the group, but the exemption was still pending after 935 s.

**Cause.** The connector stopped commanding the divided group, but the event kept its members assigned and renewed their leases, since nothing could replace them. A member without a lease of its own counts as unreleased while another member is assigned.

**Fix.** Each node's sample names the assigned devices that their connector excludes. The next round releases their groups if the registry also shows them divided. Both conditions are needed: a batch vendor may have taken the foreign member out of the group, and an exclusion alone can be transient. The exemption still waits for the vendor's confirmation.

**Cost.** A new field in the nodes' `EventAggregate`, which is not stored.

**Test.** `VendorGroupTest.releasesADividedGroupThatItsConnectorExcludes`.
