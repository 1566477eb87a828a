# What the fixes after 44df8a5a cost

Each bug's entry has its own cost. These runs compare whole versions alternately, on an otherwise idle AMD EPYC virtual machine with 32 cores. No run had a violation, except where its table says so.

## 5M devices at 51e6fcc9

`benchmarks/time_breakdown.py ./gridshed DIR`. The host delayed both first runs heavily, so only the other two compare.

| Three runs, in order | 44df8a5a | 51e6fcc9 |
|---|---|---|
| Dispatch, p95 of the worst region, s | 5.17, 4.06, 3.67 | 8.63, 4.05, 4.43 |
| Its first command in the worst region, s | 0.54, 0.59, 0.50 | **0.85, 0.71, 0.75** |
| Cancel, p95 of the worst region, s | 44.72, 3.33, 2.76 | 4.65, 3.29, 3.16 |
| Result, s | 48.8, 16.1, 14.8 | 29.1, 16.1, 16.3 |
| Import, s | 55.2, 18.9, 24.8 | 30.1, 23.3, 21.8 |
| Live heap per device and node, bytes | 328, 294, 297 | 305, 297, 290 |
| Violations | **5,040**, 0, 0 | 0, 0, 0 |
| The result's error, % | -17.2, -26.9, -0.2 | -4.1, 0.0, -1.6 |
| CPU of the whole run, s | 9,314, 6,413, 6,821 | 8,764, 6,589, 6,596 |
| The host's delay of the virtual CPUs, s | 4,587, 7, 221 | 1,927, 24, 31 |

Only the first command is later in every run. We did not keep the failed run's history, and did not trace the release's errors.

## A reconnect storm of 5M devices

`./gridshed scenario run scenarios/reconnect-storm.yaml --output DIR`:

| Three runs, in order | 44df8a5a | 9fc0a633 |
|---|---|---|
| Dispatch in the storm, p95 of the worst region, s | 4.44, 3.28, 3.81 | **5.27, 5.05, 6.77** |
| Its first command, s | 0.88, 0.72, 0.88 | **0.96, 1.04, 1.11** |
| Servers' cores in the 8 s before it | 11.1, 10.5, 10.8 | **11.6, 13.7, 14.5** |
| Cancel in the storm, p95 of the worst region, s | 3.63, 3.24, 3.06 | 3.28, 3.19, 3.25 |
| 1,047M readings of backlog are durable, s | 46, 44, 49 | **57, 58, 59** |
| From a device's return to its backlog's commit, p95, s | 7.0, 8.3, 8.2 | **13.9, 12.5, 15.7** |
| CPU of the whole run, s | 7,436, 6,927, 6,938 | 7,056, 6,921, 7,362 |
| The host's delay of the virtual CPUs, s | 102, 17, 32 | 10, 4, 20 |

The backlog takes a quarter longer, and a dispatch in the storm 0.8 to 3 s longer. We suspect the [admission limit](readings-backpressure.md), which defers uploads during the election, and did not isolate it.

## 5M devices at 5bce6d5b

`benchmarks/time_breakdown.py ./gridshed DIR`, which is [`peak-event` with a hold of 70 s](where-the-time-goes.md):

| Three runs, in order | 44df8a5a | 5bce6d5b |
|---|---|---|
| Dispatch, p95 of the worst region, s | 4.06, 3.65, 3.63 | 3.17, 3.62, 4.42 |
| Its first command, s | 0.35, 0.37, 0.38 | **0.61, 0.65, 0.41** |
| Cancel, p95 of the worst region, s | 3.76, 3.04, 2.96 | 3.38, 2.72, 3.52 |
| Result, s | 18.9, 15.5, 12.8 | 14.2, 14.7, 14.7 |
| Import, s | 20.0, 19.3, 21.3 | 19.1, 20.2, 19.9 |
| Live heap per device and node, bytes | 293, 291, 298 | 297, 295, 296 |
| CPU of the whole run, s | 6,689, 6,298, 5,915 | 5,978, 6,234, 6,372 |
| The host's delay of the virtual CPUs, s | 176, 85, 53 | 23, 14, 19 |

Only the first command is later in every run, by up to 0.3 s. We suspect the event's roster, and did not isolate it. The host delayed the release more, which can hide a small cost elsewhere.

## 2M devices at 72a87e4e

```sh
EVENT='action: submit_event, scope: all, target_mw: 450, end_at_s: 3600'
./gridshed bench --device-count 2000000 --set telemetry.history_h=0 --set duration_s=50 \
  --set "timeline=[{at_s: 10, event_id: E1, $EVENT}, {at_s: 30, action: cancel_event, event_id: E1}]"
```

| Three runs, in order | 44df8a5a | 72a87e4e |
|---|---|---|
| Wall time with enrollment, s | 184, 129, 138 | 154, 151, 127 |
| CPU of servers and simulator, s | 2,292, 1,740, 1,885 | 1,955, 1,921, 1,516 |
| The host's delay of the virtual CPUs, s | 1,152, 198, 176 | 448, 474, 44 |
| Live heap per device and node, bytes | 398, 417, 424 | 395, 404, 404 |

No cost shows, but the host's delay varies more than the two versions do, so a cost of 10% would not show either.
The reach times were cut from the recorded output, and are not known.
