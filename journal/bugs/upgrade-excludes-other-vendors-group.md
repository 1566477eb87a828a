# An opt-out during the upgrade excluded another vendor's group for good

**Found by** an independent test of the connectors through an upgrade.

**Symptom.** Two vendors had the same group names. After the removal of an opt-out at one, 6 of the other's 12 groups stayed excluded.

**Cause.** The center's checkpoint gave each restricted device the other connectors' groups of its name as former groups, which outlast the restriction.

**Fix.** Only an exempt device gets them. An opt-out excludes those groups [while it lasts](upgrade-window-curtails-exempt-home.md).

**Cost.** As on 44df8a5a, an opt-out does so only in the device's region, and only while the device keeps its group's name.

**Open.** An exemption's former groups outlast it, until an import ends them. They protect the home from another region's group too, and no state shows whether the device was ever a member.

**Tests.** `DividedGroupTest.excludesAGroupOfTheSameNameOnlyWhileAnOptOutOfVersion5Lasts`. `freesAGroupOfTheSameNameWhenAnExemptionOfVersion5IsRemoved` is expected to fail.
