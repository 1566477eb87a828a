# Keeping capacity for an emergency

## Problem

Each kind of operator load alone could delay an emergency by 10-25 s or get it refused as "cut off", and idle connections made all
nodes of a region exit with "Too many open files". The aim was at most 0.3 s of delay with all of them at once. We have not reached it.

## Decisions

| Resource | Options | Chosen, and why |
|---|---|---|
| File descriptors | Refuse connections at a limit; or evict the oldest one without a token | Eviction. Refusal keeps the node alive but locks the operator out. Limits are read from the process again after 10 ms, since they can be lowered |
| Connections of waiting opt-outs | Shed; or answer `pending` after the commit | `pending`, above 500 per node. A batch with one offline device is confirmed after 12 s, so 2,000 a second would hold 24,000 connections |
| Carrier threads | A pool for scans; or run few scans at once | Few scans, and six more carriers than processors. Virtual threads are not preempted |
| A quote that times out | Report a partition; or check the status calls | If they were answered throughout, it is overload: 429 for a read, a second attempt for a create |
| The round in progress | Plan all rounds in parallel; or only an emergency's | Only an emergency's, since concurrent rounds of overlapping events choose the same devices. Routine commits remained sequential [until later](control-path.md#beside-500-feeder-events) |
| An import ahead of an exemption | A second outbox; or pace the import | Pacing, which keeps one order. Unpaced, the regions finished a 5M import about 25 s after the center. It took 76 s then and 63 s paced, one run each |

Only the chosen options were built, and together, so there is no figure for each alone. Reading the code also found work per request that grew with the fleet:
a feeder preview scanned the center's whole directory, every opt-out made the next status call recount the region, each opt-out of a batch copied the
bitmap of all opt-outs, and a waiting import counted the outbox after every log entry.

## First runs of `bench overload`

Times are the loaded trials, in seconds. On the 11 machines, a quiet emergency took 0.32 s and its cancel 0.07 s.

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

## Work that grew with the opt-outs

The load adds 120,000 restrictions a minute, and several paths visited all of them. A program that drives the two state machines directly gave these
CPU times, on a busy machine, with 200,000 single opt-outs among 400,000 devices (two runs each), and these heap sizes (one run).

| Per operation | Lower bound | Before | After | Change |
|---|---|---|---|---|
| A device's restrictions, for its status | A few cache misses, 1 µs | 42-61 ms | 0.1 ms, before compilation | An index by device |
| Removing one opt-out, on the apply threads | One copy of a 50 kB bitmap, 10 µs | 252-266 ms | 0.8-0.9 ms | Indexes change incrementally, also at an expiry |
| The center's heap | Two hash entries, 16 bytes | 1,258 bytes | 50 bytes | Records in a temporary file |
| Applying an opt-out at the center | | 14-19 µs | 15-22 µs | The price of that file |

At 1,000 device reads a second, the first row alone would have needed tens of cores after a few minutes.

For the heap we considered expiring decisions, which would weaken idempotency, and an embedded database, which would be a second durable copy. We built neither.
The file is rebuilt from the snapshot and the log, so it needs no sync and no format. Our first measurement showed 2 bytes per opt-out, because the
baseline included memory that was freed later. The table has the slope between 200,000 and 400,000.

## Connections and reads

These came from reading the code and were built together, so none has a figure of its own.

- **Our client could close its own connections.** It stopped reading at the end of the JSON value, and the JDK's client closes a connection whose response is unfinished.
- **Idle connections could evict handshakes.** With the budget in use, 500 idle connections a second replace the 250 pending ones in 0.5 s. Eviction now takes from the
  larger of two groups, silent and handshaking. Always taking silent ones would let stalled handshakes evict each new connection before its first byte.
- **A region ran one status read at a time**, although a read now waits for other nodes. It runs four, skips cancelled ones, and callers of one event share a scan.
- **Hedges multiplied slow reads.** Above eight reads in flight, the center hedges after 400 ms instead of 50 or 120.
- **Reads are shed while virtual threads queue for a carrier**, since each step of an emergency waits in that queue.
- **Counting homes** allocated a bit set as large as the region for a feeder's status, and scanned the directory for each preview.

Afterwards the token probe took as long on a new connection as on an open one, within 0.05 s in every loaded trial at 5M.

At 200,000 devices and half the rates on the shared machine, profiles before and after were flat and almost equal: about one core per center node, a quarter of it
in the compiler. Pauses of up to 1 s made its times useless, and the verifier's low-priority threads hardly ran. It did not show the next bottleneck.

## 5M devices on separate machines

At dd4655b3, with 4 cores per node, of which the network tunnel took up to one. The nodes were three minutes old, and may still have been training their AOT cache.

| Seconds, three trials | Quiet | Loaded |
|---|---|---|
| Emergency | 0.36, 0.27, 0.33 | 5.0, 2.0, 1.5 |
| Cancel | 0.13, 0.19, 0.12 | 2.8, 2.9, 0.47 |
| Medical release | 0.09, 0.20, 0.09 | 7.0, 1.6, 0.37 |
| Token, new connection | 0.22, 0.20, 0.28 | 1.6, 2.5, 4.4 |

The 500 results took 161 s. No node exited or logged a line during the trials. The generator could not send 19% of the opt-outs, and a third of the reads were shed.

**The center's log was saturated.** We had suspected the HTTP path and collections, whose median pause was 16 ms. But in a profile of 60 s, taken during the results, threads
of the leader waited 313 s for Ratis's append lock. Each opt-out was an entry, and an emergency's entries waited behind them. Snapshots are due by the number of entries,
and took a tenth of each center node's samples. A node now commits its opt-outs in one entry at a time, at most 50 a second, so they wait outside the log.
The same profiles showed two scans, of labels in previews and of every stratum on each page of a result. All three changed in cc695f1f.

**The next run gave only one loaded trial.** At f34faaa1, the emergency took 0.34 s against a quiet median of 0.26, its cancel 0.18 against 0.09, the medical release 0.96 s
and the token 0.85 s. The exemption's response took 12.8 s, probably because it is confirmed together with opt-outs of offline devices.
The gain is not the batching's alone: the center still had 4 cores per node, but north and south had 8, no node trained an AOT cache, and other commits had landed.

In the second trial the generator ran out of file descriptors, so the run has no load outcomes, memory figures or results. We found two possible causes by reading,
and changed both: it closed idle connections only from the oldest on, so one that stayed open kept all later ones, and its connection pools had no limit.
That change has not run at 5M.

## What remains

- One trial does not show that the latency targets hold, and the 500 results have never taken less than 120 s under load.
- A request is classified only after its TLS record and headers have been processed. A separate port and threads for dispatch have not been tried.
- Memory is not strictly bounded. An opt-out takes 50 bytes at the center for good, and 470 bytes in its region while it is in force. Each snapshot rewrites them all.
- A revocation or a medical exemption follows the opt-outs and import batches that are ahead of it in the outbox.
- A client with several nodes repeats any change on the next node after 1 s, also an opt-out that only waits for an offline device. The benchmark's load does not.
