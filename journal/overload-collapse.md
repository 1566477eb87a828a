# Why a saturated machine stayed overloaded

**Problem.** One run of 5M devices [never recovered](cost-of-answered-keepalives.md#the-collapse) from its first event, with 569 violations of P4, and `mixed-fleet` had [3,894](connector-link.md#the-mixed-fleet-at-its-full-size).
Neither history was kept. We provoked both on 2 to 4 cores, and found four causes. Each row below is one run on cores that other work shared, so only large differences mean anything.

## CoAP devices

`peak-event.yaml` with one region and one center node, no history, events at 15 and 55 s, and cancels at 35 and 110 s. On 2 cores, 600,000 devices equal 9.6M on 32. An idle device exchanges 6.6 datagrams a minute.

| Devices | Code | Reach p95 of the four steps, s | Datagrams per device and minute, 30 to 70 s after the last cancel | Violations |
|---|---|---|---|---|
| 350,000 | 03d987f3 | 4.7, 2.5, 5.9, 3.3 | 6.7 | 0 |
| The same, with shards at the simulator's priority | 03d987f3 | The second event reached no device in 50 s | The simulator only collected garbage | Stopped |
| The same | Cause 1 fixed | 10.2, 8.9, 6.8, 3.5 | 6.6 | 0 |
| 600,000 | 03d987f3 | 38, 19, 39, 8.3 | 12.6, steady | 9 |
| The same | Cause 1 fixed | 32, 19, 24, 8.6 | 13.7, steady | 1 |
| The same | Causes 1 to 3 fixed, the long grant at once | 21, 12, 11, 7.1 | 9.5, falling | 0 |
| The same | The long grant after 10 s, as committed | 29, 16, 14, 6.0 | 9.2, falling to 7.4 | 0 |

1. **The simulator had a receive livelock.** A loop gave equal turns to its input and to the tasks that the input creates. Once it was behind, its confirmations were late, so both nodes repeated each push up to eight times.
   The heap then held 10M datagrams in transit, live or not yet collected, and full collections took 29 s. That matches the run of 5M, whose simulator "did no work while one collector thread ran". A loop now reads nothing while its tasks are 100 ms behind.
2. **The grant ignored the CPU.** It came from `initial_exchanges_per_s`, 150,000, while a node served about 10,000. Keepalives of 0.08 a second and repetitions at the granted 12.7 s predict 90,000 datagrams a second, and the fleet sent 89,000.
   So failure doubled the load, and a machine that could carry the idle load never got back to it. A shard that has been overloaded for 10 s now grants 60 s. Curtailed devices keep their 5 s.
3. **The kernel dropped the requests of curtailed devices like any other.** A saturated shard read ahead only while pushes were queued, or four such requests waited. That excluded the last devices of a cancel. It now reads ahead for 10 s after each such request.

### The violations, from the devices' records

| Run | Record | Verdict |
|---|---|---|
| 600,000, 9 violations, and 1 with cause 1 fixed | Each was sent the release, nine of the ten at least four times, and none applied it in time. In the one that we read row by row, eight pushes entered the link, mostly with a lag under 30 ms, and no sync was answered for 60 s | The product, causes 2 and 3. We infer that its router's mapping had changed, which a node learns only from a sync |
| 700,000 devices in four regions on 4 cores, 03d987f3: 852 violations | Of 851 that a second reading of the logs found, 631 were sent nothing, and 220 a release that they did not apply. The three that we read had a lag of 4 to 10 s | The product, on too few cores: 15 JVMs left the 12 nodes' shards 0.6 cores, and one node read 2,500 datagrams a second and dropped most. Not repeated |

The checker was right in every case that we read.

## MQTT devices

`mixed-fleet.yaml` with 80,000 devices in one region on 2 cores, of which 16,000 use one MQTT process. All three nodes pause for 35 s, and the cancel follows 3 s later.

4. **A slow or stopped cell made every device reconnect.** The connector answered a sync only after 8 s, and a device reconnects after three timeouts of 3 s. Its release then waited for the TLS handshakes of the whole fleet, whose logins the cell also had to answer.
   The connector now answers `unavailable` with a delay of 25 s: at once if no process has a serving node, and after 2.3 s if it has one itself. The load stays that of keepalives, and the connection stays for its push.

| Devices | Code | MQTT devices' cancel: p50; p95, s | Violations |
|---|---|---|---|
| 80,000, on cores with little other work | Without this fix | 29; 36 | 0 |
| 80,000, on busier cores | Only the answer for a cell that is down | 76; 99 | 1,762 |
| The same | Also that for a slow cell | 70; 90 | 1,497 |
| The same, on other busy cores | And firmware that stays connected after such an answer | 6.3; 15 | 0 |
| 60,000, side by side on 4 cores | Without this fix | 28; 37 | 0 |
| The same | Both answers, and the earlier firmware | 9.2; 19 | 0 |

We had thought the servers' part enough. In the third run the starved cell answered almost nothing for 25 s of the event, just before the pause. All 15,300 connections survived that and the pause,
but the third refusal then made the firmware reconnect: 1,900 were left, and the rest took another minute. In the second run, the two violations that we read had been sent nothing for 62 s, with a lag under 1 s, so they are the product's.
A longer second delay would keep released firmware too. We did not build it, because a process that is then cut off would hold its devices for over 60 s.

A process that may be cut off still sends its devices away at once. After about a minute without an answer, released firmware still reconnects.

## What did not help

| Attempt | Result | Verdict |
|---|---|---|
| Blaming background scans, which outrank the shards' nice value of 11 | They took 1.0 of 4 cores with four regions, and about 0.1 of 2 with one | Unchanged. Their cost follows the regions more than the devices |
| The long grant as soon as a shard is saturated | It also hit short bursts, and `CapacityExperimentTest` failed by 0.01% | The overload must last 10 s |

### Requests that exceed a node's link

`simulate-capacity zone-loss` with 3.42M devices, nine nodes, `scale=400` and links of 60,000 packets a second, or about 2.5 times the idle requests. The event's p95 counts if it is reached within 62 s.

| Variant | Event p95, s | Cancel p95; p99 |
|---|---|---|
| As committed | Not reached | 36; 58 |
| The long grant while replies wait over 0.4 s for their barrier | Not reached | 26; 48 |
| The same, also for barriers that fail, as in any outage | 27 | 12; 32 |
| And replies at a third of their pace meanwhile | 20 | 8.6; 31 |
| No change, but `initial_exchanges_per_s` set to the link's rate | 18 | 5.1; 21 |

In every variant some device had no release after 60 s, so none was committed. Most of the damage came from replies that were paced for a faster link, which the existing setting prevents.
What remains needs a link or a traffic class of its own for the logs, which a node cannot give itself. `CapacityExperimentTest` has this case as an expected failure.

### Two lost nodes

With a quarter of the budget for repetitions instead of a tenth, the slowest device of `dispatch-after-loss` (`scale=100`) needed 43 s instead of 69 s.
But on the slow links above, with the second variant, the cancel's p95 rose from 26 to 38 s. A cancel outranks the last device of a dispatch, so the tenth stays.

## Cost

After an overload of 10 s, an uncurtailed device repeats little more than its keepalives until its next reply. At 600,000 devices, the slowest return from an unnoticed outage took 94 s or more, instead of 60 s.
An MQTT device whose sync was late waits 25 to 31 s for the next. A simulator loop that is behind leaves datagrams in its sockets, and `socket_drop_count` shows any that overflow; there were none.

## The runs at full size

All ran at afe9ece3 on one 32-core machine, beside other work at a lower priority that raised the load average to between 50 and 165. Times are the worst region's p95.

| Scenario | Devices | Dispatch, s | Cancel, s | Violations |
|---|---|---|---|---|
| `cancel-race` | 5M | 2.3; its amends 3.5 to 4.5 | 3.7 | 0 |
| `split-leadership` | 5M | 7.0 | 31.7, which includes the scenario's partition | 0 |
| `zone-loss` | 2M | 3.0 | 2.0 | 0 |
| `mixed-fleet`, whole, with its vendors' clouds | 300,000 | 36.0 | 32.2 | 0 |
| `reconnect-storm` | 5M | 4.6 | 13.4 | **80 of P4** |
| The same on an idle machine, at 9fc0a633, [three times](cost-of-fixes-after-44df8a5a.md#a-reconnect-storm-of-5m-devices) | 5M | 5.3, 5.1, 6.8 | 3.3, 3.2, 3.3 | 0 |

The upgrade check held at 6516ec9a from 36f9b54, 39bdb798, f594c82f, f5ea7f3c and 44df8a5a, once each. It kills nodes during an event, which has steps only from 44df8a5a.

### The 80 violations

We read the records of five. Each was curtailed, had returned from a silent outage within 9 s of the cancel, and was in the region that had just lost its leader. Each was sent one to eight pushes, of which it applied none,
as after a lost mapping. Its first sync left within 0.4 s, and none was answered for 60 s. Its simulator lagged by under 1 s in all rows but one, so the checker is right, and the violations are the product's.

That region's two nodes used 1.0 to 1.3 cores each for a minute, against 2.5 for the other region's storm in the same run. We first suspected the budget, which paces requests while pushes wait and might have collapsed on unanswered pushes.
`simulate-capacity cancel-in-storm`, with 1,425,000 devices, three nodes and links of 600,000 packets a second, does not support that:

| `shard_cores` | `scale` | Cancel p95, s | From a curtailed device's return to its state: p95; slowest, s |
|---|---|---|---|
| 2 | 100 | 2.4 | 2.3; 9.2 |
| 1 | 100 | 3.7 | 6.8; 30 |
| 0.7 | 200 | 4.7 | 15; 35 |
| 0.5 | 200 | 11.2 | 35; **62** |
| 0.5, with firmware that backs off to 10 s after three failures unless it is curtailed | 200 | 12.5 | 45; **never** |

The fourth row resembles the run. There, the returning devices send 680,000 datagrams a second, reading them takes most of the shards' time, and the kernel drops half, whatever their class. No order of service can help then.
The firmware's backoff made it worse, and raised the slowest return of `uneven-storm` from 22 to 76 s, so it was not kept. Half a core per node barely carries that region's idle load on two nodes.
We infer that the shards, whose nice value is above the simulator's, got too little of the shared machine; the run recorded no scheduling delays. `CapacityExperimentTest` has the case as an expected failure.

### One region of 5M devices

`large-region-faults` ran once at 6516ec9a with 5M devices, beside builds at a lower priority, at load averages of up to about 50. We tried no other size.

| Step | Devices | Dispatch p95; p99, s | Cancel p95; p99, s |
|---|---|---|---|
| No fault | 1.2M | 3.2; 3.5 | 2.1; 2.4 |
| No fault | 3.4M | 9.4; 15 | 23; 30 |
| A zone is lost at the dispatch | 1.2M | 14; 81 | 2.6; 2.9 |
| Every node loses power at the cancel; from its return | 1.2M | 4.3; 5.0 | 28; 38 |

It had **2 violations of P4**, in 29M cases. Both devices had been offline at the first cancel, and returned during the event of 3.4M. Their requests left within 2 and 5 s, and they applied their releases only after 67 and 61 s.
Their simulator lagged by under 0.2 s in each of their rows, so both are the product's. The capacity model showed [a cause](bugs/overdue-release-waits-behind-pushes.md).

With that fix, at 51e6fcc9, a run beside builds and tests at a load average of 160 to 190 **collapsed, with 1,614 violations of P4**. The servers got about 10 cores, and the simulator's lag had a p99 of 2 s.
The event of 3.4M took 39 s and its cancel 40 s. The last event and its cancel did not reach 95%. We read no device's record. In the capacity model, the same sequence differs little with and without the fix.

At dd5502a8, on an otherwise nearly idle machine, one run had **no violation**. The earlier runs had other loads, so this does not show what the fix gains.

| Step | Dispatch p95; p99, s | Cancel p95; p99, s |
|---|---|---|
| 1.2M devices, no fault | 2.5; 2.8 | 2.0; 2.3 |
| 3.4M, no fault | 5.6; 6.9 | 5.4; 6.1 |
| 1.2M, a zone is lost at the dispatch | 4.1; 32 | 2.1; 2.4 |
| 1.2M, every node loses power; the cancel from its request, 22 s before the power returns | 3.1; 3.4 | 48; 69 |

`reconnect-storm` at 5M had no violation at that commit either, in one run: its worst region's p95 was 5.2 s for the dispatch and 3.5 s for the cancel. The other scenarios were not repeated.
