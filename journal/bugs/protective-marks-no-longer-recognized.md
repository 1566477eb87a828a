# A device file's protective marks were ignored, although f5ea7f3c had refused them

## How it showed

A review of the changed tests found that over 20 protective inputs had left them. A product of the names and values that f5ea7f3c recognized, in four styles of column name, then showed three kinds that were imported with exit status 0:

- names without separators, such as `CRITICALLOAD`, `ISPSRFLAG` or `DREXCLUSION`, and `Medical Rebate`;
- an inactive value under a status that is not a known name, such as `Service Status=Closed`;
- `MEDICAL` as an item in a column whose name has an unrelated word, such as `Mail Class`.

## Cause

The [declared files](../declared-files.md) replaced patterns by lists of whole words. A name in capitals has no word boundaries, and one unrelated word excused a whole column.

## Fix

The distinctive words now also match within a name, and the medical ones whatever else it has. A column that is named as a status has its values questioned. An unrelated column still has its medical items questioned.
As before, a list only causes a question, and a mapping answers it. A mark in words that no list has is still missed; only a mapping that names every column would prevent that, and it would refuse every ordinary file with a note.

## Cost

More files need one line of a mapping, such as one with `Heater Status=0`.

## Tests

`ProtectiveMarksTest`: its three tests of marks failed before the fix, and the one of ordinary columns passes before and after.
