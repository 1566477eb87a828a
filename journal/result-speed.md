# The speed of a result

## Problem

Five cells took [26.5 s for 11M rows](reports/time.md), and the target is 10 s. That leaves 109 µs of CPU for each of a cell's 2.2M rows, on six voters of 4 cores.

## Benchmark

`benchmarks/result_speed.py` keeps the disks of a real cell of 1.2M devices, with homes, two hours of history, and a second event that shares the first one's devices and intervals. Its three voters have as many rows each as the target's six.
Each measurement starts new processes on a copy, so the code is as cold as at a day's first result, and every build must print the same `rows_root` and totals.

`VerifierBenchmark` would have misled us. It has one stratum, no homes and no second event, and there readings dominate. Here they were 3% of the profile.

## Roofline

Estimated, per row: 0.35 µs for ten blocks of SHA-256, 0.7 µs to compress 330 bytes, and 1.5 µs for the readings, the arithmetic, the registry and the text. That is 0.25 s for a cell.
The leader sends 110 MB to each of five followers and to the archive, which takes 0.5 s at 10 Gbit/s and 5.3 s at 1 Gbit/s. Of a row's 48 bytes, 32 are the hash of its readings.

## Where the time went in 0.3.0

| Share of the computation's samples | Work |
|---|---|
| 48% | Deriving the participants, in both passes. Nearly half of it divided intervals among events, with streams, range sets and tree maps for each device |
| 21% | Baselines and rows, readings included |
| 13% | Parsing the previous version, twice, with regular expressions |
| 12% | A string per field, hashes and compression |

The compilers took another 45 s of CPU, more than the computation.

## Changes

The rows, manifests and log entries are the same bytes as before.

| Change | CPU of the three voters for the first result, s | For a request that changes nothing |
|---|---|---|
| 0.3.0 | 122 | 69 |
| Page sums as Protocol Buffers, instead of JSON and Java serialization | 118, of which workers 38 | 73, of which workers 43 |
| Intervals divided in loops over primitives; rows written straight to bytes; one digest per page; a parser without regular expressions; treated homes read in parallel | 72, of which workers 19 | 33, of which workers 18 |

The first two rows are one run each, so the change of encoding gained nothing measurable. It stays, because Java serialization's class filter silently ended all sharing of pages when packages were renamed.
The changes of the last row were timed only together. In the profiles, dividing intervals fell from 21% of the old samples to 5% of the new ones.

On 8 reserved cores, which three voters and the center share, with 1,100,929 rows and 2 s of the CLI's start included. Two alternating runs each:

| Time, s | 0.3.0 | Now |
|---|---|---|
| The first result | 19.6, 16.2 | 12.0, 11.5 |
| A request that changes nothing | 12.1, 11.6 | 6.6, 7.2 |

## Rejected without building

| Option | Why |
|---|---|
| Keep the first pass's participants | 180 MB per voter would be promoted from a young generation of 96 MB, to save a sixth of the workers' time, which is under 5% of the total |
| Store no hash per row, or half of one | It would save two thirds or one third of the bytes. Rows could not be authenticated after their readings expire, or would have 64 bits against collisions |
| Reuse the division of intervals among devices | A cancel's ramp gives each device its own end, in milliseconds |

## What stands in the way

The compilers are now the largest part, with 10 s of CPU per voter. The slowest compilations are of the row's code and of Netty's, which a server that has run for a while has behind it.
The workers' profile is flat, at 17 µs per row. A voter's 24 s of CPU would be 6 s on 4 cores, but **no run on separate machines has shown the target.** With ten days of history, [readings add](result-storage.md) about 20 µs per row.

## Export and audit

The route `content` relays a stored page, so rows no longer pass through JSON on three machines. The CLI formats pages, checks hashes and recomputes rows on up to eight cores.

For the same rows, one run each on cores whose other load differed, so only the CPU times compare:

| Command | Time before, s | Now | CPU of servers and CLI before, s | Now |
|---|---|---|---|---|
| `export --no-readings` | 28 | 11 | 89 | 43 |
| `audit --no-readings` | 12 | 7 | 14 (CLI only) | 16 |
| `export` | 38 | 19 | 98 | 75 |
| `audit` | 41 | 20 | 45 (CLI only) | 45 |

One thread still reads the audit's CSV files, twice, since every row needs the sums of all controls. A page with its readings is still JSON, from one voter.
