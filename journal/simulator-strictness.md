# A simulator that hides less

**Problem.** The simulator decides every published figure, and several of its simplifications favored the servers. Its reports
also lacked the worst cases, and had CPU and memory only for servers on the same machine.

## Routers

A mapping was refreshed before the loss was drawn, so a keepalive interval close to the router's timeout looked safe. And a device
kept its port for ever, so a node that never learned a new address would have passed.

| Option for a port change | Verdict |
|---|---|
| A socket per mapping | Impossible with 20,000 open files |
| A loopback source address per home, through `IP_PKTINFO` | Not built. It works on one machine only, and the sockets would have to listen on every interface |
| **A public port is one of the loop's sockets, and a new mapping takes the next one** | Chosen. The node really sees another address, and what it sends to the old socket is dropped. After four or more changes a port repeats |

Every uplink loss is taken to precede the router, which is the worst case. Mappings depend on the destination, as in the strictest NATs.
The default of 0.2 changes an hour without cause is our choice, not a measurement; we expect real routers to be steadier. It follows from
`idle_mapping_timeout_s`, so existing scenario files became stricter without an edit.

## Readings

Statistical loads were constant, so readings cost the store almost nothing. Meter noise would have put an error between the readings
and the truth, and varying the whole load would have changed the shed of a water heater, which sheds all of it. So only the load that cannot be shed varies,
equally with and without curtailment. Bytes per reading in the store, for 1,000 devices of `peak-event` with 576 readings each (`ReadingEntropyTest`):

| Largest variation per minute | History, 300 s | Metered, 300 s | History, 60 s | Metered, 60 s |
|---|---|---|---|---|
| None | 0.09 | 0.19 | 0.02 | 0.07 |
| **7%** | 0.37 | 0.39 | 0.23 | 0.23 |
| 10%, our first guess | 0.40 | 0.42 | 0.26 | 0.25 |

## The start of a run

A run waited for its last device, which took minutes on poor links. A fixed share, such as 99%, fails when more devices than that have
a poor link, and a fixed grace period cuts off a queue that the servers are still draining. So a run starts when 95% are ready and progress has
almost stopped. With 30,000 devices on the links of `uneven-storm`, it started after about 25 s with 114 devices unfinished, and 8 were still unfinished 65 s later.

## Reports

- **A device that never finished was dropped** if its link went down at any later time, even after ten minutes of waiting. Now each is
  finished, unfinished or interrupted, and the longest wait is reported for the last two.
- **The end of a random outage** first showed devices "connecting" after 104 s, and a sixth of them never. Both were artifacts: a device that missed nothing sends unanswered
  heartbeats, and the run ends at some time. Hence `reachable` and `cut_short_count`.
- **The return of power** is a sample's time less the node's uptime. The planned time would have been wrong whenever an outside fault came late, and the node's own
  start time depends on its clock. The launcher's time before the JVM starts is missed.
- **CPU per command** compares real samples. Interpolation between samples 2 s apart would move part of a burst into the time before it.
- **Status latency** came from one request a second, each waiting for the last, so a stall was one sample and p99 was the maximum. Storms are now probed at a fixed
  rate, without the cache. The probes load the servers, and we accept that.

## What real devices and networks do that the simulator does not

None of these is built. They are in the order in which we would expect them to matter.

| Behavior | Expected effect |
|---|---|
| Sleeping radios: Wi-Fi power saving, cellular paging | 0.1 s to several seconds before the first datagram after a silence, and none for replies. It adds directly to reach time, and round-trip estimates from syncs miss it |
| Shared bottlenecks: a cell tower, a provider's NAT, a firewall's rate limit or state table | Loss that rises with our own burst. Here only a home's uplink congests |
| A provider's NAT restarts | Many homes change address at once. `disconnect_devices` with `reset` differs, since it tells the agent |
| Mappings that expire in under 30 s, or sooner while unanswered | Such homes are unreachable for part of each keepalive interval |
| A flash write before acting, and cryptography on a microcontroller | Tens of milliseconds per confirmation |
| After a blackout, the router boots a minute later than the device, and DNS fails meanwhile | Devices return without notice, deep in their backoff |
| A path MTU below 1,400 bytes that drops fragments | Large backlog chunks never arrive while syncs do |
| Loss bursts that last for a time, not for a number of datagrams | A prompt second copy helps less than here |
| Old and faulty firmware, factory resets, full buffers | Traffic that ignores the protocol's limits |
| Millions of source addresses | More kernel time per datagram in the servers, above all with connection tracking |
