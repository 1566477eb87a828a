# A fixed group curtails an exempt member in another region

**Found by** an independent test of the connectors.

**Symptom.** After one member of each group was moved or removed and then exempted, an OpenADR server still listed the groups. 7 of 8 exempt homes were curtailed.

**Cause.** A region took the members that it owned for the whole group. The destination had no record of the others at all.

**Fix.** The center sends each region with a member the records of the members elsewhere, before the region gets its own. Each command on the link carries the number of known members, and a connector commands a group only if it has that many. Otherwise it reports an exclusion, so that no round selects the group. See [the design](../equipment-obligations.md).

**Cost.** A removed member excludes its OpenADR group until an operator clears its `vendor_group`. A region stores a record for each foreign member. The checkpoint sends those of groups that are already divided.

**Test.** `DividedGroupTest` (random imports, moves, removals, rebuilds and restores), `ConnectorHubTest.countsAGroupsDepartedMembersButNotAnotherConnectors`, `VtnAdapterTest.targetsNoGroupWithAMemberThatHasLeft`.
