# The first round in batches

## Problem

In a cell of 2.4M devices, the first command left 0.9 to 1.1 s after the request on separate machines, against a target of 0.3 s. Directly after another event it waited 1.7 s for a survey ([the study](reports/control-path.md)).

`FirstRoundBenchmark 2400000 1.6 true` has homes of 1.6 devices and a program with limits. Its profile showed no algorithm at fault. Each device cost 35 to 470 ns, in calls through lambdas to columns that are read one element at a time, with a check of the page's type and an acquiring load, and in `RoaringBitmap.add`.

## What changed

| Change | Gain by itself, ms |
|---|---|
| Columns are read for 1,024 devices per call, and bitmaps are built a container at a time. Limits are evaluated only for the devices that the strictest program would exclude, which a column filter finds. A page with one value is skipped by one vectorized comparison | Apply 133 to 37; survey 1,130 to 410 |
| All strata are ranked in one pass, so a block's keys stay in the cache. The survey's cells and bit planes are computed in parallel | Survey 410 to 250; plan 60 to 48 |
| A quote, a round and the periodic refresh wait for one survey, instead of taking three at once | Not measured |

Those are single runs on four shared processors. Apply must stay exact for version 6, down to the kinds of a bitmap's containers and the order of a hash map's cohorts, since snapshots contain both. The benchmark prints a hash of the final snapshot, which no step changed, and `ColumnBatchesTest` compares the bytes of each batch operation with its loop.

On a quiet machine, the old code's survey took 712 to 942 ms and its apply 100 to 145, so shared processors inflate the table's figures. The new code has no such run yet, and the time to the first command has not been measured on separate machines.

## What we did not build

| Option | Why not |
|---|---|
| The prototype's memo of an expanded survey on every node | It saves about 35 ms. It is valid for one version of the candidate table, which changes every few seconds, so every node would expand in the background all day |
| A standing quote without a plan | It saves two quotes of 20 ms. The plan sets the restore window that a ramp limit needs, so a cached curve would give an emergency a wrong window |
| Parallel apply, as in the prototype | Sequential batches are as fast, and leave the other cores to the gateway |
| Taking a survey's cells from the candidate table | The table lags after an event, just when the survey is urgent, and a stale cell can put a home's devices in different blocks |

The survey reads a home's members without the index's lock, which would serialize the parallel batches. The walk is bounded, and a concurrent move can only misplace that home, as it could before between two members' reads.
