# The speed of a payment run

## Problem

A run over five cells with 11M rows [had no line after 160 s](reports/time.md#what-failed), with the servers 86% idle. The target is 60 s.
One thread did everything: it read one page of one cell at a time as JSON, computed each home's line twice, and committed 48 kB at a time. Every row stayed in the heap, with three arrays per home.

## Changes

| Change | Why |
|---|---|
| Cells apply `RowAttributor`, and send only home, program, shed and flags | The rows' text is parsed on the cells' cores, and not sent. Before cluster version 7, the center applies the same class to the JSON rows |
| Eight cells at once, with four calls of eight pages each | A round trip per page was most of the idle time |
| Buckets are computed on the background workers, once | A home's line depends on no other bucket, except through the rounding |
| The largest remainders come from a histogram of the weights | A remainder depends only on its weight. One more pass counts the ties per bucket, so the same homes are rounded up, without an array or a sort of all homes |
| Rows and lines move to a temporary file beyond 32 MB each | The heap no longer grows with the rows. A small event never opens the file |
| Eight entries in flight, and pages in Zstandard since version 7 | With one entry of 48 kB per commit, 14M lines would need about 14,000 commits in series |

We did not add a signed record per home, program and interval range, which the [design review](reports/design.md) proposes. It would change the rows of every result, and the payment run needs only that the attribution is one pure function.

## Measured

`result_speed.py` on 8 reserved cores, with one cell of 1,100,929 rows. Two alternating runs each, which all export the same 1,395,268 lines:

| | 0.3.0 | Now |
|---|---|---|
| Time, with 2 s of the CLI's start, s | 44.0, 44.8 | 10.0, 10.4 |
| CPU of the center, s | 75, 78 | 35, 34 |
| CPU of the cell, s | 31, 32 | 12, 12 |

`LedgerBenchmark` has no network, replicas or accounts, and checks the number of lines and their sum. One run each, with 1 GB of heap, on 6 cores that other programs saturated:

| Rows | Lines, with the season's | CPU, s | Time, s | Entries | Longest entry, ms |
|---|---|---|---|---|---|
| 11M in 5 cells | 13.8M | 61 | 36 | 1,662 | 239 |
| 50M in 24 cells | 62.9M | 370 | 161 | 6,834 | 164 |

The changes were timed only together, and **no run on separate machines has shown the target.**

## What failed

The first build paid nothing, and listed the event as omitted: the new call was missing from the table of allowed callers. The ledger's tests script their rows, so only the benchmark's comparison of the lines found it.
