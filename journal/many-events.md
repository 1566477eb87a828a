# A pass that is linear in the events

## Problem

With 200 feeder events, an emergency's first round waited 12-25 s. Each round recomputed every other event's holdout, each from
a union over all events, and scanned the region for its scope. Each event's index had arrays as long as the region, which for
500 events over 1.8M devices would be 9 GB. A new event also waited for the pass in progress.

## Options

| Cost per round | Options | Chosen |
|---|---|---|
| Finding the scope | Cache it per event, which every import invalidates; or index devices by feeder and substation | The index |
| Who holds a device | A union of the others' bitmaps; or the device's own shadow | The shadow |
| What the others used or hold out | A graph of overlapping pairs, which is quadratic to build; or counts per device, updated from each event's changes | Counts, as bit planes |
| Per-device arrays | By device index; or by rank among the candidates | By rank if under a quarter of the region |

Only the chosen ones were built, and together, so we have no figure for each alone. A round still walks the list of events a few
times, without touching their devices.

## Measurements

`PassBenchmark 1800000 N`, with feeders of 2,500 devices: planning and applying, without replication. Each figure is the range of five
passes, on a shared 32-core machine.

| Code | Feeder events | Pass |
|---|---|---|
| 36f9b54 | 50 | 3.0-7.6 s |
| First version | 125 | 0.34-0.69 s |
| First version | 500 | 1.1-2.1 s |
| With batched bitmap filters and a cached list of unfinished events | 500 | 0.80-0.95 s |
| With the predictive controller, at a load average of 52 | 500 | 1.9-2.5 s |

In the last run, a regional emergency's first round took 0.11-0.20 s. On real processes, with 40,000 devices and 200 feeder events,
its devices were assigned 0.1 s after the request.

## What it cost

Reading shadows made the first round of a lone event slower to apply: 40-49 ms against 29-33 ms, in three alternating runs of
`DispatchStudy first-round peak 1800000`. It is now skipped while no other event is unfinished, which gave 31-43 ms against 24-35 ms.

The background survey takes 200-270 ms instead of 80-140 ms, since it also checks meters and draws the holdout. In return it no longer
depends on the priority or on other events, so an emergency beside other events uses it instead of scanning the region.
