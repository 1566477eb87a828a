# Where the main job's time goes in the target's largest region

## Question

One 32-core machine stalls at 10M devices, because the simulator competes with the servers. So it cannot say where the time goes in a region of 12M at cae91416:
in the leader, the nodes' processors, their links, or waiting. No run of that size has gone through to a published result, and none has timed each machine's phases.
Regions are independent and the number is the worst region's, so one region of 12M, on the target's 240 server cores, is the smallest cluster that answers this.

The second question followed from the first run and from `control-path.md`: does the same region, as five ordinary cells of six voters on the same 30 machines, remove the leader's delay and publish its result?
That decides this round's design. One machine has measured a cell of 2.4M without devices, but cannot run five of them with their fleet and separate links.

## Method

One run each of `scenarios/large-region-job.yaml` and `five-cells-job.yaml`, on two different clusters, so differences under about 30% mean nothing.

- **One cell:** 6 voters of 8 cores and 24 non-voters of 7. **Five cells:** 30 voters of 7 cores, and no hot feeder. Both had 3 center nodes, SeaweedFS as the archive, and 40 fleet machines.
- The machines were virtual, with 3 ms between them and an MTU of 60,000 bytes. Their hosts took 8-21% of the CPU time, and their network runs through a tunnel that uses their cores.
- A lost zone is `SIGSTOP` 50 ms after the request, and a power cut 70 s later. It had the one cell's leader, and two of the five cells' leaders. Voters logged at `DEBUG`.
- `../prototypes/timing/sample.py` read every machine's counters and metrics four times a second, and `summarize.py` summed them.
- The five cells' first event came while devices still probed their routers, at 10.4 datagrams a minute against 6.0.

**The limit.** A C program that only echoes datagrams made 79,000 to 183,000 round trips a second on each of the second cluster's 30 server machines at once, 4.35M in all.
A command needs 1.22 of them (`device-path.md`), and 0.35 s covers the control path and the homes' links. A lost zone adds an election of 0.6 s, and removes a third of the links. A result row costs 36 µs (`control-path.md`).

## The job

Seconds until the first command; p95; p99, over the whole region.

| Step | Limit, p95 | One cell | Five cells |
|---|---|---|---|
| Event, 2.9M | 1.2 | 1.3; **3.7**; 4.1 | 1.1; **3.6**; 4.6 |
| Its cancel | 1.2 | 0.2; **1.8**; 2.2 | 0.1; **1.7**; 2.1 |
| Event, 8.1M | 2.6 | 2.4; **10.5**; 11.4 | 0.9; **6.1**; 7.3 |
| Its cancel | 2.6 | 0.4; **5.1**; 6.1 | 0.2; **4.2**; 5.9 |
| Result of the first event, 11M rows | 1.9 | **Failed after 80 s** | **26.5**, 0.3% below the truth |
| Event, 2.9M, as a zone fails | 2.2 | 7.2; **17.8**; 21.2 | 2.2; **6.2**; 9.3 |
| Its cancel | 1.6 | 0.2; **2.6**; 3.1 | 0.1; **2.3**; 2.7 |
| Event, 65 s after that zone's return | 1.2 | 5.6; **8.2**; 8.9 | 1.0; **3.5**; 4.4 |
| Its cancel, from the return of power on every node: acknowledged; p95 | 6, estimated | 16.6; **27.7** | 17.5; **30.8** in the worst cell |
| Payment run, after the fleet had stopped | | **Paid nothing**, twice | **No line after 160 s**, when we stopped |
| Import; upload of 2 hours of history | | 100; 235 | 82; 33 |
| Peak resident memory of a voter, GB | | 4.9 to 8.1 | 2.0 to 2.9 |
| Event status; device status: typical and slowest 1%, ms | | 39, 2,081; 92, 907 | 30, 795; 59, 418 |
| Violations of P4; of the other promises | | 11; 0 | 6; 0 |

## Where the time went

A machine has finished when it has received 95% of its confirmations, duplicates included. Shares are of the 30 server machines' cores, up to the 90% mark. No machine waited for a disk.

| Step | Machines finished: half; 90%; last, s | Computing; kernel; taken by the host; idle, % | Pushes per command | Datagrams dropped by the servers' own links |
|---|---|---|---|---|
| One cell: event, 2.9M | 3.9; 4.4; 4.8 | 24; 23; 10; 42 | 1.6 | 1.0M |
| Event, 8.1M | 10.8; 13.3; 15.1 | 23; 25; 20; 32 | 1.7 | 7.4M |
| Zone lost | 16.4; 19.4; 21.1 | 24; 25; 12; 39 | 1.5 | 3.3M |
| Five cells: event, 2.9M | 5.3; 6.2; 6.8 | 20; 26; 14; 40 | 1.9 | 1.8M |
| Its cancel | 2.5; 3.4; 3.8 | 21; 26; 14; 39 | 1.8 | 1.0M |
| Event, 8.1M | 5.6; 8.0; 11.0 | 23; 27; 10; 40 | 1.6 | 3.5M |
| Its cancel | 5.6; 8.4; 9.0 | 23; 29; 11; 36 | 2.1 | 5.2M |
| Zone lost | 4.9; 7.0; 10.0 | 18; 26; 10; 45 | 1.4 | 1.1M |
| Result | Not sampled by machine | 29; 21; 12; 38 | | |
| 40 s after power returns | Not sampled by machine | 47; 26; 13; 14 | | 3.3M, and 32M overflowed their sockets |

1. **The machines wait: first for the leader, then for their links.** In one cell, the zone's loss took 2.1 s to elect, 4.4 s to plan on the new leader, and 1.1 s to apply. Five cells elected in 0.7 s, and had planned by 1.7 s.
2. **Pushes overrun the links.** The servers send faster than their links carry, the links drop the excess, and each loss costs a timeout and another push. A command takes 1.4 to 2.1 pushes where 1.22 would do. After a zone's return, standbys alone sent 1.2 per command.
3. **Idle traffic takes a fifth of each link,** 28,000 datagrams a second each way, and 22 to 28 of about 210 cores. In the largest bursts, syncs rose by up to two thirds.
4. **Shards wait for cores while other work runs.** In a burst they were queued for 10 to 19 cores' worth of time. After a restart they got 20 cores and waited for 46, while compilers took 33, thread pools 16 and surveys 9.
5. **The last machines were not the busiest.** In the one cell's events, the last two had confirmed a fifth of the median count or less. We infer slower machines, whose devices the standbys served, and did not measure their links.

## What failed

- **A large result stops the archive.** About 56 s after the request, the one cell's readings archive fell to `needs_snapshot`, and the request failed. Two more requests failed, and the archive fell behind again whenever a result was computed.
  A fourth request, with five voters and no fleet, returned version 3 after 67 s, 2.2% above the truth. Each payment run then omitted the event, because its rows could not be read. One voter was slowed by our own file copy during the second and third requests.
- **The five cells' payment run** left their machines 86% idle. We did not trace it. Reading one result's 11M rows through the API took about 200 s.
- **A device that returns during a fault can wait over 60 s for its release.** We read two of the six violations. One device's link returned while a zone was down, and its release came after 61 s. The other's returned 2 s before the servers' power, and it waited 69 s. Both leases had already expired. The checker is not told of faults on separate machines, so some of the others may be false.

**Conclusion:** five cells remove most of the leader's delay and publish their result. They do not shorten an ordinary event, which waits for the device path.

## 5M devices on one machine

The command of `docs/performance.md`, on an otherwise idle 32-core machine. The commits ran alternately, three times each, with no violation. Times are the worst region's p95.

| | f5ea7f3c | cae91416 |
|---|---|---|
| First event, s | 2.96, 2.74, 2.71 | **4.05, 3.45, 3.80** |
| Its cancel, s | 2.31, 2.12, 2.00 | **3.11, 2.87, 2.99** |
| Second event, s | 2.69, 2.22, 2.28 | **3.69, 3.62, 3.33** |
| Its first command, s | 0.34, 0.32, 0.36 | **0.95, 0.98, 1.01** |
| Server µs per command of the first event | 39, 34, 30 | 38, 40, 49 |
| Idle cores: servers | 5.4, 6.0, 5.9 | **8.6, 7.1, 8.9** |
| Simulator | 4.6, 4.4, 4.5 | 5.6, 5.0, 6.4 |
| Import, s | 26, 22, 23 | 19, 19, 20 |
