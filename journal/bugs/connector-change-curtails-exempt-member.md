# A group curtails an exempt member that has changed its connector

**Found by** an independent test of the fix.

**Symptom.** An exempt member of each of 6 OpenADR groups was imported with another connector, and stayed in the first vendor's group. 5 of the 6 homes were curtailed.

**Cause.** Since [groups are keyed by connector](group-name-shared-by-vendors.md), the member no longer counted in the size of its former group, which the connector then took for whole.

**Fix.** The size includes each device that has the group's name and whose former connector is the group's. `apply` is unchanged.

**Cost.** The former group is excluded until the member's `vendor_group` changes. So is an unrelated group of the former vendor that has the member's new group name.

**Left, and [fixed since](former-group-forgotten.md).** Only the last former connector is stored, so a second change of connector ends the protection. So does a change of `vendor_group` before the vendor has taken the device out. A region that first learns of the member after the change does not know its former connector.

**Test.** `ConnectorHubTest.countsAMemberThatHasChangedItsConnectorUntilItsVendorGroupChanges`. `countsAGroupsDepartedMembersButNotAnotherConnectors` had asserted the faulty size; it now uses a device that never had the first connector.
