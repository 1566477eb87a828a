# An OpenADR group curtailed an exempt member that had left its connector

**Found by** a reading of the code, and an independent test of the connectors through a move, a rebuild and an upgrade.

**Symptom.** A member that had changed its connector stopped excluding its former group after a second change, after a change of its `vendor_group`, and in a region that learned of it only later.

**Cause.** Each cell derived the former group from its own last former connector and the device's present group name.

**Fix.** The center derives `former_groups`, which is part of the device's record and so reaches every region by imports, moves, rebuilds and restores. Only an import with a group's own connector ends one. See [the design](../equipment-obligations.md).
The checkpoint gives an exempt device every other connector's group of its name, since version 5 protected it from those.

**Cost.** A field of `DeviceRecord` and of its packed form, and a part of both snapshots. Freeing a group after a change of connector takes two more imports.

Version 5 kept no trace of a change, so its other devices [keep its rule](upgrade-window-curtails-exempt-home.md).

**Tests.** `DividedGroupTest.keepsAMemberThatHasLeftTheConnectorUntilItIsTakenOutThere` and `keepsTheProtectionOfAnExemptDeviceThatSharedAGroupsNameInVersion5`.
`ConnectorHubTest.countsAMemberThatHasChangedItsConnectorUntilItsVendorGroupChanges` had asserted the faulty rule, and is replaced by `countsAMemberThatHasChangedItsConnectorUntilItIsTakenOutThere`.
