# A device file's protection in unknown words was ignored

## How it showed

A column `Heart Pump` with `Y`, or the note `iron lung`, was ignored, and the device could be curtailed.

## Cause

An undeclared column was questioned only for the words of a list, and no list is complete.

## Fix

The default is reversed. A value in an unknown column refuses the file unless the device is exempt, the mapping declares the column, or the name is one that only describes a device, such as `ZIP Code`.
One error lists all such columns. It comes after the last row, so that a known word such as `oxygen` is reported before the suggested mapping can hide it.

Longer word lists were tried in several earlier fixes. Refusing the descriptive names too would give every export a mapping, and teach operators to paste it unread.

## Cost

A source with other extra columns needs a mapping once. A descriptive column is checked only for the known words.

## Tests

`ProtectiveImportTest.ignoresNoUnknownColumnOfADeviceThatCouldBeCurtailed` failed before the fix.
