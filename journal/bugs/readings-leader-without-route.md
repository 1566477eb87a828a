# Result requests hung if only the readings log's leader had no route to the center

**Found by** an independent test of replication.

## How it showed

The region was `ready` and acknowledged a cancel, but a request for results had no answer in 90 s.

## Cause

Only the leader of the readings log computes a version. The center's probe succeeded at the followers, so it kept waiting.

## Fix

A connection to the center is now a duty of that leader, which hands over to a voter that has one. The state of the gRPC channel decides, so this needs no calls.
A fault that drops only the connections that the center opens is not detected.

## Cost

Every voter of a cell keeps a connection to a center node.

## Tests

`LeaderHandoverTest`, in its case `CenterConnection`.
