# One record per session, and batches

## Problem

A shard spent 14 to 17 µs per command, and [a prototype](reports/device-path.md) 6 to 8. A profile of 0.3.0 with 1.25M devices had the kernel at 51% of a shard in a burst.

## Design

- One record of 128 bytes per device holds its OSCORE session, address, rate limits, reading fingerprint and push state.
- Datagrams pass between shards in batches, and each batch's records are prefetched.
- A push's state is a bit in one of six bitmaps. Timeouts are FIFO entries for 32 slots each.
- CoAP responses have a second socket on the same port.
