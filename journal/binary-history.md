# A binary history, checked in partitions

## Problem

The history of 12M devices took 8 GB and 8 to 11 minutes to check. Formatting and compressing its CSV rows cost 7 to 8 µs per command, beside 9 to 14 µs for simulating the command
([device-path.md](reports/device-path.md)). The check held arrays for every device, and read `devices.csv`, the rounds and the results' rows on one thread each, the last two as JSON.

## Options

| Option | Verdict |
|---|---|
| Keep CSV, and parse it faster | Leaves the cost of writing, which competes with the servers during a burst |
| Rewrite the checkers for primitive rows | Not needed. 20M devices have about 200M rows, and 2 minutes on 32 cores allow 19 µs for each. The serial phases were the problem, not the objects |
| Sort the rows by device when the check starts | An index of all identifiers, and a second copy of the rows |
| **Write every row into its device's partition** | Chosen |

A partition is a function of the home's number, so the fleet's loops and the recorder of rounds and results agree on it without a table. A file is a sequence of zstd blocks, each with one table's rows for one partition.
The checkers are the same classes as before. Each partition gets its own instances, and one more instance, without devices, runs the checks of P3, P8, P9 and P10 that concern the whole run.
Those need only three things from the devices: the events that were commanded, the sum of each version's rows, and whether a selected device was exempted.

The report's percentiles were exact, from sorted arrays. They are now counts per millisecond, rounded up, so that partitions and machines can add them.

## Measurements

A history of `peak-event` with 1M devices and 6.7M rows in its device logs, recorded by 0.3.0 and converted. The history of 20M is 20 copies of it under other identifiers. One run each, of `scenario report` on 8 cores.

| | Files | Wall time | CPU time | Heap limit |
|---|---|---|---|---|
| 0.3.0, 1M devices | 196 MB | 22.9 s | 84 s | 32 GB |
| Binary, 1M devices, on 6 shared cores | 87 MB | 12.9 s | 27 s | 4 GB |
| Binary, 20M devices | 1.7 GB | 40.0 s | 212 s | 1 GB |

For the 1M devices, both forms gave the same count of cases for every promise, and the same report but for 1 ms in two status latencies.
0.3.0's own checker counts the same cases in the output of `history export`, which took 4.6 s.
Every test of the checkers and of the report now also runs with each device in a partition of its own, and asserts an equal result.
[flat-simulator.md](flat-simulator.md) has the cost of writing, which fell to a seventh.

## What it costs

A text history is one partition, and is now read on one thread. That is slower than 0.3.0's check of it, but the checkers need not be thread-safe.
