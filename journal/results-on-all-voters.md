# Results are computed on all voters

## Problem

Only the readings log's leader computed a version, at 26,000 rows a second, while five other voters held the same readings. A region of 12M devices has 12M rows.

## Invariant

A page's bytes depend only on the two log indexes, the parameters, the previous version and the control sums. Every voter that has applied both indexes computes the same page.
The leader adds the pages in order, so a version does not depend on who computed what.

## Options

| Option | Verdict |
|---|---|
| Several readings logs, each with its leader and part of the result | Not built. Every row needs the control sums of the whole region, and a version would need a cut across logs |
| Equal ranges of pages per voter | One paused voter would cost a timeout |
| **Every voter takes the next page when it is free, and the leader repeats the outstanding ones at the end** | Chosen. It has no timeout on the path, and stores nothing new |

We had [assumed](result-storage.md) that this needs a registry that is readable as of a cut. It does not: the leader's own threads read the live registry too, a device at a time.
Only what spans pages must agree, so a request has its hash, and a voter whose hash or release differs refuses. A premises result numbers its strata from the whole registry, and still runs on the leader alone.

## Result

`SharedPagesTest` publishes a version of 60,000 rows with two peers, and gets the same rows and totals without them. On [six voters of 8 cores](large-region.md), `results view` of 11.05M rows with two hours of history took 31.5 s, or 350,000 rows a second, in one run.
A view commits no rows, and the leader was not timed alone, so **this change's own gain is not measured.** The roofline is the number of voters,
until the leader's link limits it: it sends 48 bytes per row to each follower. The deterministic simulation's fleets are too small to share a version.
