# Reaching a device that loses both of its nodes

**Problem.** With two of five voters lost, a dispatch took 72 s (p95) and a cancel 24 s. A tenth of the devices had both sessions on those nodes.
A home router passes nothing from a third node, so only the device can repair that, and an idle one expected a reply every 100 s.
The ranking ignored data centers, so the loss of one did the same to a fifteenth of the devices of six voters.

**Invariants.**

1. Once a device has settled, its primary and standby are live and in different zones, and both receive its observations.
2. A device that hears from no node starts a failover within one keepalive interval.
3. Its repetitions stay within its token bucket, which one outage refills at most once.

**Roofline.** Noticing a loss within 25 s takes one exchange per 25 s: 4.8 datagrams a minute, or 5.2 with 5% loss each way.

## Zones: the node list selects the sessions

| Option | Verdict |
|---|---|
| Zones in the node list, and a ranking that uses them | Not built. It needs new firmware, and earlier firmware rejects such an address. |
| Every device gets its best node and the other zones | Not built. Every boot would cost a list and, on earlier firmware, further syncs. |
| **Only a device whose first two ranks are unsuitable gets that list** | Chosen: a fifth of the devices of six voters. It needs no protocol change, and a node holds one list per peer. |

The same rule omits a node that has sent no digest for 30 s. Only the primary sends a list. Earlier firmware syncs with both nodes
after each new list, so two nodes that disagree would have made it loop at the round-trip time. We saw that by reading, not in a run.

We first meant to move the other zone's node to rank 1 on the servers. A device's order would then depend on nodes outside a query's set,
and nodes whose configurations differ during a rolling restart could count a device twice. So ranks stay as they were, and such a device has a third
replica. That costs 10% more observations and 20% more digest rows with six voters (computed). With the topology in the log, the second one can go.

## Any two nodes

`simulate-capacity dispatch-after-loss` and `cancel-after-loss` with `--set scale=100`: 1.71M devices on five nodes, 5% loss each way, routers that forget
after 30 to 180 s, simulated time, seed 1. The grant is then one repetition per 23 s. Traffic is per idle device and minute.

| Firmware | Requests | Replies | Dispatch: p95, p99 | Cancel: p95, p99 |
|---|---|---|---|---|
| f5ea7f3c | 4.09 | 0.84 | 93 s, 135 s | 23 s, 34 s |
| The same; the two are a zone of six nodes | 4.08 | 0.83 | 2.5 s, 2.8 s | |
| The same; they fail 150 s apart, and lists omit the first | 4.09 | 0.84 | 3.1 s, 3.4 s | |
| Three sessions | 5.67 | 0.97 | 3.6 s, 3.9 s | 3.0 s, 3.5 s |
| No heartbeats, and the earlier failover | 4.50 | 4.27 | 58 s, 70 s | 23 s, 33 s |
| **One answered keepalive per 25 s, and an earlier hello** | 3.24 | 2.64 | 19 s, 31 s | 11 s, 17 s |

A keepalive that is repeated until it is answered needs no slack for a lost one. So where the router keeps a mapping for 60 s, each session syncs every 50 s, in turn.
That also replaces the search over six probe delays by one delay. Datagrams rise by 19%, and requests fall by 21%. A request costs a decryption, an observation and a digest row, so
we expect about equal idle CPU, but did not measure it.

Three sessions have by far the best reach. They cost 75% more requests than the chosen design and half as many sessions again, for a case that zones make rare.
`sessionCount` still offers them.

The earlier failover spent its four tokens on the two dead nodes, and then waited for the grant. Now two timeouts of the standby make the device check its primary, timeouts
count per node, the fifth attempt is a hello, and the first challenge refills the bucket.

| Variant | Result | Verdict |
|---|---|---|
| A bucket of 6 | Dispatch 17 s; state after a tenfold overload 14.2 s instead of 10.1 s (p95) | Rejected |
| A free repetition every 12.5 s instead of 25 s | Dispatch 17.5 s; overload 12.7 s instead of 10.7 s. It exceeds the rate that `RetryPolicyTest` allows | Rejected |
| The same only after a challenge | No change | Rejected |
| A hello in every second attempt | Slowest device 139 s instead of 71 s; slowest cancel on poor links 83 s | Rejected |

The overload is `overload` with `shard_cores=1` and `scale=400`.

**A wrong guess.** After `power-loss`, devices held their state after 60 s (p95) instead of 43 s, and we blamed the new rules. Most of it came from the experiment: 70 s after
their boot, the earlier firmware had mostly seen one reply, and still had the small grant of an empty cell. Starting at 300 s, the figures are 55 s against 50 s, and 13.8 s against 15.7 s after the overload.
The slowest device after `power-loss` is still worse: over 120 s against 95 s.

## What is left

- At that size and grant, the slowest uncurtailed device needs 71 to 74 s (three seeds), because a lost hello is repeated only at the next token.
- Servers cannot make f5ea7f3c's firmware check its primary more often, except by withholding acknowledgements or by a list of one node. We did neither.
- In `uneven-storm`, one poor-link device of three seeds missed an amend for over 52 s; the earlier firmware's worst was 25 s. Slow links therefore keep the earlier pace of hellos.

## Six voters

Spin finds no violation with six voters, two of them silent and one restarting (20,042,942 states). That search alone proves little: it also passes without the term fence,
because two quorums of four share two voters, and only one forgets. The useful argument is that four of six include three of any five. So the model of five voters, whose injected bugs
all fail, covers six even if the sixth forgets everything. That a site serves again is outside the models; `zone-loss.yaml` shows it.

## On real processes

One run each, on a shared 32-core machine with a load average of 60 to 200. Times are the worst region's p95 and p99.

| Scenario | Dispatch | Cancel | Violations | Polled figures within their margin |
|---|---|---|---|---|
| `two-nodes-lost.yaml`, on 4 cores | 18.1 s, 28.4 s; slowest 50 s | 12.1 s, 16.8 s; slowest 46 s | 0 | 9 of 9 |
| `zone-loss.yaml`, with only 140,000 devices | 2.0 s, 2.2 s | 1.0 s, 2.6 s | 0 | 10 of 10 |
| `zone-loss.yaml` at 2M, seed 11 | 2.9 s, 3.1 s | 14.7 s; 17.4 s for the fleet | 0 | All; margins of 0.8% of the target until the further restart |
| The same, seed 12, beside that run | 8.7 s; 12.8 s for the fleet | 13.3 s; 15.5 s for the fleet | 0 | Margins rose to 11% while the overloaded devices were silent |

Both runs at 2M miss the cancel's target of 3 s. The restarted voter needed 6 s to start and 10 s more to catch up, during which the region had no majority. The next section has the causes.

Three black-box runs of 240 s with six voters in three zones, in which whole zones were killed, paused or cut off at random, had no violation (seeds 21 to 23).

In the first run of the table, the fleet connected slowly while the load average was above 300, and one node was left with 158,000 sessions instead of 96,000. We have no such run of the earlier firmware.

## Where the time of `zone-loss` went

| Cause | Change | Its own gain |
|---|---|---|
| A restarting voter's three status rounds each waited 3 s for the lost zone. The timeout for silent connections, which we had blamed, played no part | A round ends once its replies suffice | From the listening process to the control log ready: 8.1 s on a busy machine before; 2.1 and 2.9 s after. `CatchUpTest`: 10.3 s to 2.8 s |
| While the cell has no majority, devices move between nodes, which then all push as primaries | The shorter outage | Capacity model, 1.33M devices, an outage of 7 s instead of 16 s: 1.4 pushes per release instead of 2.6; p95 1.8 s instead of 2.4 s |
| A shard's datagram budget stayed at its last value until the next burst. At its floor, four nodes need 14 s for this cancel, as measured; we did not read the budget in those runs | It returns to its initial rate with a time constant of 20 s | Not separated |
| A query was hedged only if one node was missing, so the first round after a zone's loss waited for the timeout of 1.5 s | It is also hedged without one zone | Found by reading, and shown by a test. Not timed on real processes |
| A standby waited 1 s for a primary that had restarted, and so had no sessions | It does not wait for 50 s after a peer's digests resume | `PushTest`: every device within 0.45 s. Not timed on real processes |

Making a refused session a standby was tried in the model and not kept: 2.0 s instead of 2.4 s after an outage of 16 s, and no gain after 7 s.

These runs were at 1aaea3e5, which has the first three changes, on a 32-core AMD EPYC machine. Times are the worst region's p95 and p99. `benchmarks/shed_margins.py` gives the last column.

| Scenario | Dispatch | Cancel | Measured sheds within their margin; largest margin |
|---|---|---|---|
| `zone-loss.yaml`, seed 4, 20 ms between zones | **3.47 s**, 3.71 s; first command after 2.32 s | 1.61 s, 1.82 s | 16 of 16; 0.82% |
| `zone-loss-during-cancel.yaml` | 2.11 s, 2.30 s | 1.31 s, 1.48 s | 10 of 10; 0.82% |
| `two-nodes-lost.yaml`, the requests at 66 s | 18.2 s, 28.1 s; all within 60 s | 11.7 s, 16.7 s; all within 60 s | |
| `zone-loss.yaml`, seed 1, while two more fleets of 2M booted | **58 s, 138 s** | **17 s, 38 s** | **1 of 7; 22%** |

The first three ran at once, with their requests apart in time. The last row is our mistake: three such runs need more than 32 cores while they boot, and seeds 2 and 3 missed their start times.
It does show what an overloaded machine gives. None of the four had a violation.

## Changed tests

| Test | Before | Now |
|---|---|---|
| `CoapSessionsTest`: replies of the primary in 1,000 s | 10 | 40 |
| `CoapSessionsTest`: probed intervals | The standby's, up to 55 s | Both sessions', 25 or 50 s |
| The gateway's `SessionTest`: replies per request | 0.125 to 0.22 | 0.5 to 0.56 |
| `DeviceAddressTest`: the probe's delay | 115 s | 60 s |
| `SyncReadingsTest` | No acknowledgement during two heartbeats | None in the sync that first carries a reading |
| `PushTest`: the delay that makes a device ask both nodes; the run | 400 ms; 1.5 s | 550 ms; 1.8 s, because the device no longer timed out |
