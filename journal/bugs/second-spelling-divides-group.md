# A second spelling divided a vendor's group

## How it showed

An independent test enrolled a device with `north-2` beside the members of `North-2`. They became two groups, so an exemption of that device would not have excluded the group that its vendor commands.
A vendor's list with `NORTH-1` and a further member was acknowledged as suspending its group, while `North-1` stayed in use.

## Cause

`vendor_group` was the only name of a group of devices without a spelling check.

## Fix

Both imports check it as they check a feeder. Folding the name instead would change the target that the vendor gets.

## Cost

The check spans connectors, so two vendors' `Group 1` and `group-1` need `exact: true` in the mapping. Two spellings that are both enrolled stay two groups.

## Test

`ConnectorEndToEndTest.refusesASecondSpellingOfAGroup` failed without the fix.
