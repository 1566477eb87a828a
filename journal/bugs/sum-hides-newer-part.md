# A sum of 5-minute values hid a newer revision of a part

## How it showed

An independent test of the fix for [short intervals](short-intervals-dropped.md) imported a quarter hour with the revisions 3, 1, 1, and then 2, 2, 2. The second file was "repeated", with exit status 0.
The property test then showed the reverse: 4, 8, 8 after 6, 6, 6 restored an older first part. A revision 2 was also "repeated" beside any time stamp.

## Cause

A stored value has one revision, which is compared as a number. A sum had the highest of its parts.

## Fix

Invariant: after exit status 0, a quarter hour is the sum of the newest revision of each part. A file that cannot achieve that leaves it as it is, and names the line.

A sum whose parts differ in revision, or a withdrawal of only some parts, is stored with a `PartRevision` for each. These are further values of the same series that never count, so segments, archive and retention are unchanged.
The region compares part by part (`RevisionOrder`), also between net and directional channels. A value that loses to a revision of the other kind, number or time stamp, is a conflict.

| Option | Why not |
|---|---|
| Store the 5-minute values | It would merge any two files, but triples the store, and values that are stored as sums have no parts |
| Store only the lowest revision too | It cannot tell the ordinary 1, 2, 3 after 1, 2, 1 from 2, 1, 3 |
| Refuse every sum of several revisions | A file that revises one value of three is ordinary |

Our first version reported 10, 14, 12 after 14, 14, 14 as a conflict, because the ranks are equal. The property test requires exit status 0 for a file without a newer part, so that is now repeated.

## Cost

The unreleased readings entry has the field `part_revisions` and two more status bits. A file in which every row has its own revision stores four values per quarter hour instead of one. Over 15 revisions in one quarter hour refuse the file.
A sum with a newer part, but no higher highest revision, needs `readings correct`. Sums that 44df8a5a stored needed a [further fix](released-sum-hides-newer-part.md). Two imports that are staged at the same time are not compared, as for any other conflict.
The store has no kind of revision, so a number from 10^9 to 4.1 × 10^9 is taken for a time stamp.

## Tests

`PremisesMetersTest`: `storesOrReportsANewerRevisionOfAShortInterval`, the three cases of `reportsANumberedRevisionThatATimeStampOutranks`, and four of five seeds of `storesTheNewestRevisionOfEachPartOrNamesTheLine` failed before the fix.
