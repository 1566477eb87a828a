# Status in 50 ms

## Problem

During the storm at 5M devices, event status took 73 ms at the median and device status 47 ms; the p99 figures were 90-430 ms. Each request
takes a barrier at the center, a round trip of up to 40 ms, and a barrier in the region. Event status also scans the assigned devices.

## Options

| Option | Verdict |
|---|---|
| Refresh every event's status continuously on every center node | Not built. Three nodes would scan every region all the time, and every caller would get old figures. |
| Let a caller accept an age, and refresh on each hit | **Chosen** as `max_age_ms`. It costs nothing while nobody polls, and the default stays current. |
| The same for devices | Not built. Nobody polls one device, so the first request, which crosses the link, is the only one. |

A cached answer must not hide an acknowledged change (P3). Each answer carries the region's applied index, and the center already records the highest
index that the region [has confirmed](site-rollback.md). An answer below it is not used.

## Result

`scenarios/cell-restart.yaml` before its outage: 1M devices, 250,000 of them assigned, a backlog, a round trip of 10 ms, 8 cores. About 40 polls per run, in ms.

| Request | Runs | Median | 90th percentile | Maximum |
|---|---|---|---|---|
| Event | 2 | 54-65 | 96-104 | 229-371 |
| Event with `max_age_ms=2000` | 4 | 11-18 | 22-31 | 288-432; second highest 27-56 |
| Device | 6 | 31-43 | 49-62 | 107-273 |

A poll that misses the cache, such as the first one or the one after a change of shares, still waits for the regions. **So the p99 of 50 ms is not met**, for either request.
