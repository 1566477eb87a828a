# Where a restarting cell's time goes

## Problem

After a power loss on every node, the [audit](final-audit.md) saw a control leader only after 28-48 s, and a readings leader after up to 91 s.
`racing-faults` at 5M devices on one 32-core machine (8730397) had the largest region's control log ready after 37 s and its readings log after 138 s.
The target is 15 s.

## Method

`./gridshed scenario run scenarios/cell-restart.yaml --output DIR`: one cell of three voters with 1M devices, one center node and the simulator, all on one 8-core
AMD EPYC virtual machine. Times are seconds from the restart, from the nodes' logs and the report. The page cache survives this power loss, so cold disks are not covered.

We expected the restart rule or elections under load to be the cause. They were not: from the last log's opening to a leader took 2-3 s.

| Second | Stage at 8730397 | CPU time of one node |
|---|---|---|
| 0-8 | JVM start, until the control log is open | Main thread 3.9 s in all; class loading on all threads 3.5 s; compilers 6 s |
| 8-11 | Restart rule and election | |
| 11-19 | Replay of the control log. The import was below the snapshot threshold of 64 MiB, so all of it was replayed | 2.3 s, and most of 2.7 s of collections |
| 11-31 | Replay of the readings log | |

A node used 26 s of CPU time in its first 20 s, so the start is bound by CPU wherever nodes share a machine.

## Changes

One run per row, except the first. Rows are cumulative.

| Build | Control log ready | First release applied | Readings log ready | Released at 60 s |
|---|---|---|---|---|
| 8730397, two runs | 19.7, 19.1 | 20.2, 19.5 | 26.7, 31.1 | 62%, 68% |
| Snapshot after the import; readings log after the control log, with a snapshot every 32 MiB; one retry timer | 14.6 | 17.9 | 35.0-38.9 | 33% |
| Class archive; flushes at normal priority during the replay | 11.9 | 12.9 | 22.7 | 70% |
| Prefetched identifiers; the remedy for [retry collapse](retry-collapse.md) | 12.6 | 13.5 | 24.1-27.6 | 99.9%, p95 39 s |
| Only the invoked subcommand is inspected | 9.8 | 10.3 | 20.8-23.4 | 99.9%, p95 40 s |

A faster start alone did not help the devices: until their retries were limited, a third to two thirds still lacked the cancel after a minute.

| Change | Reason | Its own gain |
|---|---|---|
| A snapshot 5 s after a bulk load, which also deletes its entries | A restart replayed the import, and Ratis reads every retained segment at each start. | Leader to ready: 8.5 s to 2.3 s, but the restore adds 1.7 s of CPU time before the election |
| The readings log opens in the background, after the control log | The main thread verified the checksum of every stored reading before it opened a device port, so the time to serve grew with the store. | Not separated. The store had only 32 MB here. The readings log itself is ready later |
| Readings snapshots every 32 MiB instead of 128, with four intervals retained | It bounds the replay. A snapshot is a flush and hard links. | Not measured: this log had about 20 MiB |
| The flush thread's nice value rises to 10 only after the replay | The replay waits for flushes, so on a busy machine it ran at their priority. We take this for the main cause of the 138 s, but did not profile that run. | Ready 20-24 s after the control log before, 11 s after; the class archive went in with it |
| One timer retries refused proposals | A leader refuses while it replays. Each refusal started a timer, and each timer resent every proposal, so the timers multiplied. | Not separated. The threads that send and serve proposals had over 2 s of CPU time per node |
| Class data sharing archive | Class loading | `cluster up` of four nodes with 1M devices and no fleet, alternating: 70 and 66 s of CPU time to 49 and 53; 13.5 and 13.0 s to 9.9 and 11.1 |
| Inspect only the invoked subcommand | picocli built the models of 23 commands. | `gridshed server --help`, alternating: 2.1-2.5 s of CPU time to 1.1-1.2 |
| Load a batch of hash slots before inserting its identifiers | Each insertion waited for its own cache miss. | Restoring a table of 5M devices, alternating: 5.0 and 4.5 s to 3.3 and 3.2 |

The first version of the prefetch gained nothing in three runs. It discarded the loaded values, and worked once it summed them.

## Rejected or not built

| Option | Result |
|---|---|
| No transparent huge pages; higher thresholds for C1 | 52 and 56 s of CPU time for the four nodes, against 52 s |
| No bytecode verification | 48 s. Not worth the loss of a safety check |
| Only C1 | 44 s, but the gateway needs C2 |
| The JDK's ahead-of-time cache | Not tried then; see [start-time.md](start-time.md) |
| An archive for `gridshed server` under systemd | Not built. The installation is read-only there, and a node with its own cores gains the least |

## What is left

- The readings log replays about 2.3 MiB of compressed entries per second while devices reconnect here, so a full interval would take 14 s.
- Loading Bouncy Castle, which Netty does whenever it is on the class path, is 15% of the main thread. Its jars are signed, so the archive omits it.
