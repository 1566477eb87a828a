# The simulator's CPU per datagram, and the set-up of a run

**Problem.** On one machine the simulator took more CPU than the servers, and 5M devices were ready only after about 5 minutes. The aims
were half the CPU per datagram, and a reach time of 2 s at 5M.

## Profile and roofline

300,000 devices on four loops, three nodes, 150,000 commands per burst, on a busy machine. Shares of the loops' time in a burst:

| Stage | Before | Limit per datagram, counting both directions |
|---|---|---|
| Send | 36% | 0.4 µs with 16 segments per packet ([measured in C](simulator-event-loops.md)) |
| Receive | 9% | 0.2 µs (the same) |
| AES | 8% | About 0.3 µs |
| Agents, links, timers and history, mostly cache misses | 47% | About 1 µs, estimated, if all misses overlap |
| Total | About 10 µs | About 2 µs |

## Results

CPU time of the whole simulator process per datagram sent or received, in µs. Old and new ran side by side with the same server code, three times, on a
machine with a load average of 25 to 45. All runs had 0 violations. "New" is 546bd6f3 but for two small prefetches, and includes the in-place AES key expansion that the servers also use.

| | Old | New | Ratio of medians |
|---|---|---|---|
| Cancel | 10.7, 10.7, 10.6 | 6.0, 5.6, 5.5 | 0.52 |
| Second event | 10.7, 9.8, 8.8 | 6.5, 5.7, 8.6 | 0.67 |
| First event | 10.8, 10.9, 9.0 | 8.7, 9.0, 7.9 | 0.81 |
| Idle | 15.3, 14.2, 14.6 | 10.0, 9.3, 9.7 | 0.66 |
| The servers in the same runs: µs per command of the second event | 38, 33, 32 | 38, 33, 29 | 1.0 |
| The servers: idle cores | 1.01, 0.91, 0.84 | 1.00, 0.91, 0.80 | 1.0 |

**Only a cancel comes near half.** The servers' cost did not change, so segmentation does not flatter them.

Each change alone, by turning it off; 140,000 devices on two loops. The first two rows ran side by side, and so did the last two.

| Variant | Cancel | Second event | Idle |
|---|---|---|---|
| All changes | 4.7, 5.7, 5.2 | 6.9, 6.2, 6.9 | 13.0, 11.4, 9.8 |
| No prefetching | 5.1, 5.3, 5.7 | 6.8, 7.1, 7.3 | 13.1, 12.8, 10.8 |
| `sendmmsg` without segmentation | 7.4, 7.0, 6.9 | 8.7, 8.1, 7.7 | 14.2, 12.3, 13.4 |
| A pass every 4 ms instead of 8 | 6.3, 6.4, 6.2 | 8.9, 7.2, 8.4 | 15.4, 12.8, 13.5 |

- **Segmentation** had been [estimated at three datagrams per packet](burst-on-one-machine.md), and with a socket chosen by device it would have been about one. A loop now
  chooses the socket by destination. We rejected one region per loop, which would make packets four times as large, because a regional storm would then have a third of the loops.
  Segmentation is off toward other machines, and a flush never holds two datagrams of one device, so released messages keep their order.
- **Longer passes** add about 6 ms to an exchange, which counts against the servers.
- **Prefetching** gains about 6%, in seven of nine pairs. We expected a quarter, for the second time. The misses moved into the prefetching loops, where they overlap less than we assumed.

## 5M devices on one quiet 32-core machine

One run with a profiler attached, 1.4M devices selected, 0 violations. Worst region's p95: 3.33 s for the first event, 3.89 s for its cancel and 3.01 s for the second event.
**The target of 2 s is missed.** During an event the machine was 97% busy, and the simulator used 10 cores, at 6.0 and 6.8 µs per datagram. Idle, it used 3.6 cores and the servers 7.6.
So the servers are now the larger part, and even a simulator that cost nothing would leave about 2.2 s, by proportion.

The cancel met a young collection of the simulator, which took 0.72 s. A smaller young generation would put several shorter pauses into every burst, and ZGC needs 8-byte references; neither was tried.
A large process now fills its young generation 10 s before a request. That cannot protect a request inside a storm, and its gain at 5M is unmeasured.

| Set-up in that run | Seconds |
|---|---|
| Starting 15 nodes and writing the device file (15 s), with the warm-up beside them | 72 |
| Import | 29 |
| Credentials, and building the devices | about 15 |
| Until all had connected | about 80 |
| Until all histories were acknowledged, with the machine 57% idle | 68 |
| Total | 265 |

Overlapping the warm-up (30 s) and exporting the regions' credentials in parallel were in that run. Building the device file's records in parallel came later. The rest waits for the servers:
in the last phase they acknowledged only 22,000 histories a second or fewer. `--set telemetry.history_h=0` skips it where no result needs a history.

## Toward 20M devices: missed

A heap histogram of 570,000 running devices has 2,185 bytes and 45 objects per device. The two sessions take about 620 bytes, and no other part over 140.
We estimate 700 bytes for the same state in flat arrays, which would be a second agent.

The CPU profile of a cancel, an event and the idle time between them is flat: sending 19%, receiving 8%, prefetching at least 12%, writing the history 9%, and no Java method above 3%.
A command costs 14 to 25 µs, against about 4 µs for its two datagrams at the roofline above.

| Change | Gain by itself |
|---|---|
| A session's attempts in fields instead of an array | 58 bytes and 2 objects per device |
| Less prefetching when a datagram enters a link, and one computation of the CoAP deadline instead of two | Not isolated. With the row above, 0.63 idle cores became 0.53, in one run each on a busy machine. The cost per command stayed within its noise |
| Reading the history for the report beside the check | Not measured |
| Above `--device-count 10000000`, objects aligned to 16 bytes | The heap may have 64 GB instead of 32. The padding was not measured |
| A boot window of 3,000 devices per loop instead of 1,500 | Not kept; see below |

One run of 10M devices with all five, on a 32-core AMD machine, was stopped after 540 s and has no reach time. The import took 54 s, and 99.5% had connected at 532 s.
That is 21,000 devices a second, against 75,000 in earlier runs. The machine was 77% busy on average. The simulator had no full collection, and paused for about 0.6 s every 14 s.
We had guessed that the window limited the rate. It may instead have overloaded the servers, but the run had no baseline, and the alignment and the servers had changed too.

Next: repeat that run with the old window beside a baseline. The heap held 19 GB before all devices had connected, so the default old generation of 21 GB probably causes full collections at 10M.
