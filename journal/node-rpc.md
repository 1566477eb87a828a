# Calls between nodes

## Problem

The center calls the regions on the critical path of every event and cancel. A region's leader may have just lost power,
silently, and the call must still return in about the time of an election.

## Who answers

| Option | Consequence |
|---|---|
| The caller tracks the leader and follows redirects | After a silent failure the caller waits for a timeout before it tries anyone else, and every client needs this logic: center, CLI, console |
| **Any node answers**, forwarding appends and reading behind a barrier | Chosen. One more hop inside the site when a follower is asked, and no client knows about leaders |

`SiteClient` calls the node that answered last, and *also* the next one if no answer has come after a hedge delay. A silent
node then costs that delay once. It needs idempotent requests, which reconciliation of desired state gives for free.

## Transport

gRPC with protobuf service definitions, rather than JSON over the operator API's HTTP server or the copy of gRPC that Ratis
shades. The shaded copy would have saved loading a second Netty, but generated stubs would need relocating, and its
version follows Ratis. This was decided on those grounds, not by measurement. The cost showed later: each node compiles two gRPC
stacks, and 15 starting JVMs used about 20 CPU-seconds each on an 8-core virtual machine.

Two defaults of gRPC were wrong for this job. Its reconnect backoff grows to two minutes, which would delay a pending cancel
long after a partition has healed, so `RpcChannels` resets it twice a second. And a call without a deadline never fails on a
silent peer, so `SiteClient` sets one on every call.

## Module order

The first sketch had `core` at the bottom and `protocol` above it. The agent must depend on `protocol` alone, so desired states,
actions and reading chunks would have existed twice, with a conversion per packet. With `protocol` at the bottom they exist
once, and the reading store keeps a device's encoded bytes as they arrived.
