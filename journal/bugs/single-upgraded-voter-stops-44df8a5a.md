# The first upgraded voter stopped the other nodes of a site of 44df8a5a

## How it showed

The first run of `check-upgrade.sh` from 44df8a5a, before any release had version 6: one upgraded voter committed the checkpoint, and both old voters stopped at it.

## Cause

A checkpoint needs a majority that is prepared for it. A replica's status said so with one flag, which 44df8a5a sets once it has passed its own checkpoint. Earlier releases lacked the field, so no earlier upgrade showed it.

## Fix

The status has the checkpoint entry itself, and only replicas with the same one count. A later release needs no new field.

## Tests

`CheckpointTest.proposesNothingWhileAMajorityRunsAReleaseThatHasPassedItsOwnCheckpoint`, and the step of `check-upgrade.sh` that found it.
