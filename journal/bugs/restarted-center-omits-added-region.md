# A restarted center node left an added region out of an event

## How it showed

An independent test of storage stopped a center node, added a region, and repeated an all-region event at that node while it started. The event was acknowledged without the new region, which `left_out_regions` did not name.

## Cause

Requests take the regions from the node's configuration, and a task copied the logged topology there once a second. The quote also read them without a barrier.

## Fix

A center node adopts a topology on the apply thread, before a barrier can cover its entry or snapshot, and the quote takes a barrier first. Making readiness wait for the task would have left the same second open on a node that was merely behind.

## Cost

One barrier per quote, and an fsync on the apply thread per change of the topology.

## Test

`TopologyAdoptionTest`.
