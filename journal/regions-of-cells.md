# Regions of several cells

**Problem.** One cell of 12M devices did not finish the main job, and the same devices as five ordinary regions did. [The study](reports/control-path.md) compares the alternatives, and chose cells of at most 2.5M devices.
Operators must not have to know that: their requests, files and reports name regions.

**Invariants.**

1. Only the topology knows which cells form a region. Every log entry, snapshot and RPC that says `region` names a cell, so the promises hold per cell, with the existing models and checkers.
2. `CellMap` is the only translation. A request expands before its commit, and a view groups after its read.
3. No answer gives a part as the whole. It has the sum, or says what is missing, or is an error that lists the cells.

## The topology

| Option | Verdict |
|---|---|
| A `group` on each entry of `regions`, as the study proposed | `regions` would list cells, and repeat a time zone that must be equal in all |
| `cells` nested in each region | A cell's position selects its secret, so a new cell of the first region would shift all later ones |
| **A list `cells` beside `regions`, absent while each region is one cell** | Chosen. 0.3.0 reads such a file, and refuses one with cells |

An existing cell must keep its name, so a region that has grown shares its name with its first cell. Code that forgets to expand then gets a plausible part, where it would fail for `north-a`.
We deleted `getRegionNames()`, so that each of its callers had to choose. `CellsEndToEndTest` runs both shapes, and searches the answers for a cell's name in a field for regions.

An event stores its named regions as cells. The comparisons of scopes in apply, for approvals and amends, then needed no change. The cost: an event does not reach a cell that is added later, unless its scope is amended.

## Placement

| Option | Verdict |
|---|---|
| A rendezvous hash that stores nothing, as the study proposed | It balances the number of substations and not their devices, and `add-cell` would change its answers |
| Choose in apply | Free of races, but on the one thread that limits an import, and replay would depend on the rule |
| Choose row by row | A shuffled file shows every substation in its first rows, before any size is known. A home whose vendor's device comes later would be split |
| **Choose after the whole file is checked, and log the cell in each batch** | Chosen. The file is staged anyway. The largest substation goes first, to the emptiest cell |

In a file of 50M devices with substations of 16,000, the cells of each region differed by at most 1.5%.

Two concurrent imports can place one device differently. A batch therefore names its cell's siblings, and apply leaves a device in the sibling that has it. They can also split a home, which costs what a vendor's group does, and no wrong answer.
A move to several cells is one entry, so that it is accepted or refused whole.

We had missed one case. A cell that is cut off since before `add-cell` takes itself for the whole region, and its own API would acknowledge a cancel. So a new cell gets no device until its earlier siblings have confirmed the topology.

## Sums

- A region's measured shed is absent while one cell's is. The event's total stays, and is marked as partial, as it is for a cut-off region.
- Rounds are not synchronized. Merging the cells' rounds into the region's list would make a program that reads the last one take a part for the whole, so only the cells have rounds.
- A region with a refused cell is not in `effective_regions`, although its other cells run the event. `effective_cells` lists those.
- `expected_regions` now means the regions that take part whole. A preview of a whole region thus never leads to an event in a part of it.
- A starting cell sampled the clock of every voter in the cluster: 168 with 27 cells. It now asks the center and one cell of each of five other regions. Its siblings have no vote, since they probably share its time source.

## A center of 27 cells

One center node with its production options, and 27 cells of one node in one other JVM, so that they share a compiler. No device was connected, and there was no AOT cache. The files are those of
`benchmarks/center_scale.py`, with feeders in random order, and curl was the client. The center had 8 virtual cores of a 32-core AMD EPYC machine whose other cores were saturated, so **all times are upper bounds, and runs differ by 20% or more.**
Each figure is one run, unless it lists several.

| What grew badly | Cause | Change | Before | After |
|---|---|---|---|---|
| The first exemption after an import or a start | It indexed every identifier's spelling, on one thread | A table of 4-byte slots, filled by all cores in the background | 4.6 s at 20M | 0.4 s at 50M |
| The first preview of a scope | It scanned the directory once per cell, to count homes | One sample of homes for all cells | 3.2 s at 20M | 0.5 s for the directory alone |
| An event's request, if feeders have limits | Any opt-out discarded the division of the limits, and a new one counted every device in a multiset | It is kept until a device moves, and reads two columns | Found by reading | 0.12 s at 20M, the directory alone |
| A cancel after a restart | It waited for the directory's indexes | They are built in the background, and a lookup waits for its own | 7.7, 8.0, 9.1 s at 50M | 7.2, 7.4, 7.4 s |

Our first sample was drawn per cell, and took 7.3 s at 50M: a small cell needs a dense sample, and 27 of them visited most of the directory.

The deferred indexes gained 0.5 to 1.7 s, where we expected half of the restore. They compete with the starting JVM for the cores, and the replay of one exemption waits for two of them. That cancel was of an event that had
been cancelled before, so it needed no cell. With the cells running, `cancel-all` took 8.7 s. **The target of 6 s is not shown.** We did not separate the JVM's start, which the AOT cache shortens, from reading 50M devices.

At 50M, an emergency for all regions was acknowledged after 0.17 and 0.30 s, its status took 0.1 s, and its cancel 0.45 s. `GET /v1/regions` took 0.05 s, an import of one row 1.5 s, and the credentials of a region of 11.8M 14 s.
A device list by feeder still builds every record, and took 6.3 s at 20M.

### The import

**The target of 500,000 devices a second is missed: 50M took 145 s, or 345,000 a second.** The check took 61 s, and the commit 83 s, for which the apply thread computed 62 s. Collections paused the center for 12 s in all.

| Build | Devices | Check, s | Whole, s | Center's CPU, s |
|---|---|---|---|---|
| Placement with a record per device, on the request's thread | 20M | 31 | 65 | 188 |
| Placement on columns, beside the checks of the identifiers; under a profiler | 20M | 27 | 69 | 216 |
| The same; the cells had six further cores, as in the next row | 50M | 61 | 145 | 465 |
| 0.3.0, with 16 regions of one cell | 20M | 21 | 48 | 157 |

Placing on columns cut the request thread's share of the profile from a third to a seventh, and the import did not get faster: the cells' JVM took half of the same 8 cores.

Three later changes were timed only together: a batch is decoded once in apply, instead of twice; its three tables of identifiers fill in parallel; and the request's thread reads a block while another consumes the one before.
They ran in turn with 0.3.0 on six shared cores, with 8M devices, while the machine's load average rose from 170 to 250:

| Build | Check, s | Whole, s | Center's CPU, s |
|---|---|---|---|
| 0.3.0, 16 cells | 11.4, 25.8 | 27, 61 | 66, 69 |
| With placement, 27 cells | 9.5, 18.3, 21.9 | 28, 49, 60 | 84, 83, 88 |

Those times show only the load. The CPU times show that **the center now needs about a quarter more per device**, 10.5 µs against 8.4, compilation included. It spreads over more threads, so it can be faster only where cores are idle, which we have not measured.
One run of that build with 20M devices, set up as in the first table but beside a full test suite, took 77 s and 176 s of the center's CPU. Its apply thread computed 18 s, against 24 s in 0.3.0.

What stands in the way is that CPU time, in a flat profile: 500,000 a second would need five cores throughout. Two fifths of the samples parse rows, and a row of a split region is packed three times: for staging, for the log and for its cell.
A batch that named a cell per device would save one of those, but scatter each cell's devices over the directory.
