# Entries of 44df8a5a replayed to another state

## How it showed

Reading the difference between 44df8a5a and its successor showed it, before any release had it. The successor changed six things under the same format version: a round marked restricted candidates, a confirmation skipped devices in another event's ramp,
a cancel that fits no ramp chose another one, imports recorded changes of home at the center and in the region, and meter registers merged differently. It also refused a snapshot with a saved record, whose field it had removed.

## Cause

Version 5 was treated as unreleased, and no fixture of 44df8a5a existed to contradict that.

## Fix

[Version 6 and its checkpoint](../replay-of-version-5.md). Each of those rules keeps its released form for released entries.

## Cost

An upgrade from 44df8a5a goes one whole site at a time, as the earlier ones do, and sites of the two releases are cut off from each other meanwhile.

## Tests

`ReleasedHistoryTest` with 30 seeds of 44df8a5a failed for as long as the region's change of home lacked its old rule. `ReleasedDataTest`, `ReleasedArchiveTest` and `MigratingStateMachineTest` cover its directories, backup and archive, and both checkpoints in turn.
