# Keeping capacity for an emergency

## Problem

Each kind of operator load alone could delay an emergency by 10-25 s or get it refused as "cut off", and idle connections made all
nodes of a region exit with "Too many open files". The aim was at most 0.3 s of delay with all of them at once. We have not reached it.

## Decisions

| Resource | Options | Chosen, and why |
|---|---|---|
| File descriptors | Refuse connections at a limit; or evict the oldest one without a token | Eviction. Refusal keeps the node alive but locks the operator out. Limits are read from the process on each use, since they can be lowered |
| Connections of waiting opt-outs | Shed; or answer `pending` after the commit | `pending`, above 500 per node. A batch with one offline device is confirmed after 12 s, so 2,000 a second would hold 24,000 connections |
| Carrier threads | A pool for scans; or run few scans at once | Few scans, and six more carriers than processors. Virtual threads are not preempted |
| A quote that times out | Report a partition; or check the status calls | If they were answered throughout, it is overload: 429 for a read, a second attempt for a create |
| The round in progress | Plan all rounds in parallel; or only an emergency's | Only an emergency's, since concurrent rounds of overlapping events choose the same devices. Routine commits remained sequential [until later](control-path.md#beside-500-feeder-events) |
| An import ahead of an exemption | A second outbox; or pace the import | Pacing, which keeps one order. Unpaced, the regions finished a 5M import about 25 s after the center. It took 76 s then and 63 s paced, one run each |

Only the chosen options were built, and together, so there is no figure for each alone. Reading the code also found work per request that grew with the fleet:
a feeder preview scanned the center's whole directory, every opt-out made the next status call recount the region, each opt-out of a batch copied the
bitmap of all opt-outs, and a waiting import counted the outbox after every log entry.

## Runs of `bench overload`

Times are the loaded trials, in seconds. [The performance page](../docs/performance.md#an-emergency-under-operator-load) has the quiet figures of the second and fourth.

| Setup | Emergency | Cancel | Medical release | Token |
|---|---|---|---|---|
| 11 machines, 5M enrolled, 1.9M connected | 3.8, 0.4, 3.5 | 0.1, 2.7, 13.6 | 0.6, 1.4, 1.6 | 10 or more |
| The same, with handshakes bounded in order of arrival | 0.9, 0.6, 1.4, 0.9 | 0.6, 0.2, 0.4, 0.3 | 0.5, 1.0, 1.5, 0.6 | 6-30 |
| One shared machine, 5M, newest handshake first; stopped after one trial | 3.7 | 2.7 | 3.1 | 20 |
| One shared machine, 1M, no proxies, results indexed by page | 3.8-11.4 | 2.6-5.6 | 2.6-8.1 | 10-16 |

**All 5M connected did not fit the 11 machines.** Their network tunnel was saturated before any load.

**TLS handshakes amplify a delay.** We had expected scans to dominate. But the clients of a slow node open more connections: handshakes were 17% of one center node's
profile, and that node logged three healthy regions as cut off. With handshakes bounded, no node did. The first row is not a clean baseline,
because the benchmark's own process also ran out of descriptors. From the second row on, it floods one center node instead of three, and nodes have the extra carriers.

**A fair queue collapsed.** A handshake then waited 3.6 s, above the clients' connect timeout of 3 s, so the node worked only for clients that had left. The other two center
nodes took 0.05-0.1 s. The token probe opens new connections, so it measured this queue. Serving the newest first gave about 1 s in four samples on the saturated
single machine. It has not run on separate machines, and the token probe still took over 10 s, which we have not explained.

**Small results were not small.** Each listed every assignment of every overlapping fleet-wide event, and visited each opt-out's change once per page. On the 11 machines they
came at about one a second or less. With changes restricted to the participants and indexed by page, 500 took 136 s on the saturated single machine at 1M. The two setups are not comparable.

**One machine measures its own saturation.** At 5M the simulator's collections took 0.6 s and stopped the proxies between servers, and nodes started 14 elections in a minute and a half, so the benchmark no longer uses proxies.
At 1M the load average was still 210, and a center node with 12 runnable carriers got 1.3 cores. It shed about 60% of the reads, no node exited, and no log grew by more than 410 bytes.

## What remains

A request is classified only after its TLS record and headers have been processed, in order of arrival. A node without spare CPU time therefore delays an emergency
with everything else, even while it sheds. A separate port and threads for dispatch would remove that; it has not been tried. The center's collections, 50-130 ms and once 295 ms,
also count against the 0.3 s. Every opt-out stays in the center's heap, as a restriction, a decision and an audit record.
