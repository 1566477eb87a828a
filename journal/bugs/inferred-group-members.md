# The members of a vendor's group were inferred, and an exempt home could be curtailed with it

## How it showed

Three tests were expected to fail after two earlier fixes ([1](ambiguous-group-leaves-exempt-member.md), [2](opt-out-excludes-groups-for-good.md)). A group in another region could reach an exempt device, and an ended exemption could exclude two groups for good.

## Cause

Nothing stored who is in a group. `AmbiguousGroups` guessed it from a group's name and the exemptions in force, and no import could state the truth.

## Fix

Invariant: a group whose members are in doubt gets no command, whoever is exempt.

`VendorGroupTable` stores the vendor's list by connector and group. A group with a row is suspended unless its list equals its enrolled members. The conversion to version 7 gives each ambiguous group a row without a list. `AmbiguousGroups` applies only to version 6.

| Option | Why not |
|---|---|
| Let a device import confirm a group | The nightly export that changes a device's connector would confirm its former group too, although the vendor still has the device |
| Refuse a list that differs from the registry | The group would stay in use just as its operator has learned of another member |
| Send the table to the cells | Moves, rebuilds and restores would each need a new case. A flag in the members' records already follows them all |
| Suspend every group without a list | Every present user would lose its groups at the upgrade |

## Cost

An ambiguous group is out of use from the finalization until its list is imported, even if no member is exempt. An event that curtails it then releases it in its next round.

## Tests

`DividedGroupTest`: `excludesAGroupOfTheSameNameInAnotherRegionAtALocalExemption` and `excludesAGroupOfTheFormerNameIfADeviceIsRegroupedBeforeItsExemption` were expected to fail. `suspendsInEveryCellExactlyTheGroupsThatDifferFromTheirLists` compares the cells with a model through imports, moves, rebuilds and restores. `ConnectorEndToEndTest` uses the commands.
