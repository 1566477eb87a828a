# What Raft, RPC and periodic tasks cost an idle node

## Method

Five voters with 60,000 devices and one running event, on a busy machine, two minutes after their start. CPU time is from each thread's `schedstat` over 30 s, and
its causes from async-profiler. These costs depend little on the number of devices.

| Threads | ms per second and node | Wake-ups per second |
|---|---|---|
| Both logs and the barriers, with their gRPC transport | 58 | 280 |
| Compilers | 26 | 26 |
| Presence and event queries, on the leader and in its peers' handlers | 17 | 47 |
| The transport of node RPC | 15 | 49 |
| Other periodic tasks | 10 | 50 |

A node exchanges about 60 Raft and barrier messages a second, for which the kernel and TLS would need about 1 ms. No method dominates the rest: each message passes through
up to nine threads, with cold caches.

## Changes

| Change | Gain |
|---|---|
| Convert the membership once per configuration, not for each status | At least 1.6 ms per second, by the profile before it |
| Poll presence a fifth as often while less than 0.5% of it changes, but at least every 5 s | A poll scans every device, at 0.2 µs each here. Computed for 1.8M devices on five nodes: from 90 to 18 ms per second |

The price of the second is that the start of a reconnect storm is noticed up to 5 s later.

We expected barriers to be the largest item. They run 7 times a second and take about a third of the first row, so half the rate would save 10 ms per second and
delay each sync reply by 75 ms. Not announcing the readings log's commits would save an estimated 7 ms, and delay its barriers. We built neither.
