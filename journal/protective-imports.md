# Imports that keep a protection

## The problem

Imports acknowledged files that left a home unprotected: `H284` beside the exempt `h284`, `Premise ID` and `Medical Baseline`
columns listed as ignored, 0.8 read as 0.8%, and 100 °F read as °C. The utility's own medical list was refused.

## Identifiers

| Option | Why it was or was not taken |
|---|---|
| Compare identifiers in any letter case | Keys derive from the exact `device_id`, and logged entries would replay differently. |
| Replace a near miss by the enrolled spelling | A guess, and a wrong one merges two homes silently. |
| Refuse only near misses of exempt homes | Misses the other order: `H284` is enrolled first, and `h284` exempted later. |
| A permanent index of folded identifiers | Memory on every center node for a check that runs a few times a day. |
| **Index the file's new identifiers, and scan the directory once** | Taken. |

Dropping all punctuation would equate the feeders `1-23` and `12-3`, so a separator between digits counts. Two spellings that
are both enrolled already stay importable. Two simultaneous imports through different nodes can still introduce both.

## Columns

Refusing every unknown column would refuse each export that has a name or a note. A column is refused only if it resembles a
protective one that the file lacks. A medical or status column is judged by its values, since `N` and `Active` drop nothing.

## The medical list

One log entry per 1,000 rows was the first plan. One request per row needs no new entry type, and gives each home its own
audit entry and its own removal; 64 are in flight. The import never removes an exemption, because a truncated file would then
unprotect homes. An ambiguous end resolves toward more protection: the end of the day, in the latest of the regions' zones.

## Measurements

One run, on a center and two regions of one process each, with 12 cores of a busy machine and 1M devices:

| Step | Time |
|---|---|
| Import of the 1M devices, with the spelling checks | 9.7 s |
| Import of one more device, which scans the directory | 1.1 s |
| A medical list of 50,000 homes, until acknowledged | 15.8 s |
| Export of all devices; search for one home among them | 1.7 s; 0.9 s |

That rate made the batched entry unnecessary. Accepting unenrolled identifiers has a cost that showed when the list was saved in
54 other forms: a stray line of punctuation became an exempt device. A row now needs a letter or digit in an identifier.
