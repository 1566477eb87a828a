# A sum that 44df8a5a stored hid a newer part

## How it showed

An independent test of the fix for [sums of several revisions](sum-hides-newer-part.md) stored a quarter hour with the revisions 1, 2, 1 under 44df8a5a. After the upgrade, 2, 2, 1 with another energy was "repeated", with exit status 0.

## Cause

The stored sum has only its highest revision, and was taken for 2, 2, 2. By the same cause, 2, 2, 2 was repeated after 3, 1, 1.

## Fix

A value's status now says what its revision describes: a whole row, a sum of one revision, or a sum of several. A value of 44df8a5a has none of these, so its revision is only an upper bound for its parts.
A sum with another energy that does not outrank such a value is a conflict, and names its line.

| Option | Why not |
|---|---|
| A conflict for an equal rank alone, as before | 2, 2, 2 after 3, 1, 1 is still dropped |
| A conflict after any stored value of one revision | Every older file of 5-minute values would be a conflict, for good |
| Let 1, 2, 3 count after an old sum of revision 2, as in 44df8a5a | If that sum was 2, 2, 2, an older part returns with exit status 0. The store cannot tell, so it stays a conflict |

## Cost

The unreleased readings entry gives a meaning to one more bit of a status. An older file of 5-minute values is a conflict, and not repeated, where it differs from what 44df8a5a stored.
A row of 15 minutes or more with a lower revision is still repeated after an old sum, although it can be newer than a part. The store cannot tell that from an older file of a 15-minute meter, all of which would become conflicts.

## Tests

`RevisionOrderTest.countsOrReportsEverySumWithANewerPart` tries all pairs of sums with three revisions, and failed without the new comparison.
