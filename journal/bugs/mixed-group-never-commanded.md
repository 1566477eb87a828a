# A group of two device types is selected but never commanded

**Found by** an independent test of the connectors.

**Symptom.** The shed stayed at 40% of the target for 4 minutes, without a shortfall or an alarm.

**Cause.** One command has one action, so the adapter sent none, and did not tell the cell.

**Fix.** Both adapters report an exclusion for such a group (`FixedGroups`), so it is no candidate, and `device show` says why. Refusing the import was rejected: it would refuse a file that worked, and leave the groups that are already enrolled.

**Cost.** Such a group sheds nothing, as before.

**Test.** `CloudAdapterTest.excludesAGroupOfTwoDeviceTypes`.
