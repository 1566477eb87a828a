# A leader without a valid clock or observations kept the leadership

## How it showed

An independent test of replication dropped the leader's clock samples. An acknowledged emergency curtailed nothing for 60 s. An independent test of
operations showed the same for a new voter that led before the rolling restart: the others refused its digest streams, and the capacity fell to 0.

## Cause

A leader handed over only when its clock disagreed, not when it expired. Nothing checked its observations.

## Fix

A valid clock, and a majority of nodes with synchronized observations, are duties of the control log under the [handover
rule](slow-leader-disk.md).

## Cost

The impaired node still leads for about 3 s. A new voter may commit wrong presence meanwhile, which its successor corrects.

## Tests

`LeaderHandoverTest`.
