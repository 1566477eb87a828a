# An opt-out that had ended excluded two vendors' groups for good

**Found by** an independent test of [the protection of ambiguous groups](ambiguous-group-leaves-exempt-member.md). On 44df8a5a, two vendors in different regions numbered their groups alike.
After the upgrade, one opt-out of 15 s per group left an emergency with 0 of 12 groups, instead of 10.

**Cause.** Any restriction for all events gave the device the other region's group as a former group, which nothing removes. That group's members then came to the device's region as unowned, ambiguous devices, which exclude its own group too.

**Fix.** Only an exemption does so. For opt-outs that undoes the protection across regions, which concerned only a device that had changed its connector on 44df8a5a and stayed in the former vendor's group.

**Not fixed.** After an exemption's end, both groups stay excluded, and the manual's repair frees neither: the import keeps `has_ambiguous_group`, and the region never forgets the other vendor's members.
We kept that, because the alternative curtails an exempt home. Left to try: derive these groups from the exemptions in force instead of storing them.

**Test.** `DividedGroupTest.excludesNoGroupInAnotherRegionForGoodAfterAnOptOut`. The failed repair has none.
