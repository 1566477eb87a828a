# An exempt device with an ambiguous group was curtailed by another region, or after an import

**Found by** an independent test of the connectors through an upgrade. [The previous fix](ambiguous-member-leaves-region.md) had left this gap.

**How it showed.** A device had changed its connector on 44df8a5a, and stayed in the former vendor's group. It was exempted after the upgrade. Its home was curtailed once the group's other members had moved to another region, or once it was imported without connector and group.

**Cause.** `has_ambiguous_group` protects a device only in the regions that know it, and until its group's name changes.

**Fix.** Where the flag cannot protect a restricted device, the groups of its name become its former groups, as they do for one that is exempt at the upgrade. Moves, imports, restores and an exemption's outcome already follow those. `AmbiguousGroups` does so:

- for a group with a member in another region, at a restriction for all events, an import or a move;
- for every group of the name, when an import changes the name of a device that is restricted or leaves its connector.

Telling every region of every ambiguous device was the alternative. Two vendors that both number their groups, in different regions, would then exclude each other's groups at the upgrade, without any exemption.

**Cost.** Such a former group stays excluded after the restriction ends, until the device is imported with that connector and no group. An import with its present connector no longer frees the other vendor's group of an exempt device.

**What remains.** Another region learns of the device only once the center has a restriction for all events. So it misses an opt-out of one event or at the device, and a region's own exemption until that reaches the center.
An unrestricted device that changes its group within its connector loses the flag, so a later exemption does not exclude the groups of its former name. Closing either would exclude unrelated vendors' groups for devices that have no restriction.

**Tests.** `DividedGroupTest.excludesAGroupOfTheSameNameWhereverItIsAndAfterAnImport` and `excludesAGroupOfTheSameNameThatWasInAnotherRegionAtTheUpgrade`. Two more tests there are expected to fail for what remains.
