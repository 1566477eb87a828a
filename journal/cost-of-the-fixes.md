# What the correctness fixes after 0.2.0 cost

The 73 commits from 0.2.0 (f594c82f) to 0390a0b4 include [a read barrier before each batch of uploads](bugs/lagging-node-stores-readings.md).
**A returning device's backlog is durable about 0.18 s (8%) later at p95, in every run.** Median reach times and total server CPU did not rise.
All six history checks had **0 violations**.

## Method

The two commits ran in turn, three times each, with 15 nodes and the simulator on one otherwise idle 32-core AMD EPYC virtual machine with 125 GiB.
Of 1M devices, 181,488 return within 5 s with 104.5M readings. An event then selects about 279,000 devices, and is cancelled. No server fails.

```sh
./gridshed create-aot-cache
./gridshed bench reconnect-storm --device-count 1000000 --set duration_s=80 --set 'timeline=[
  {at_s: 0, action: disconnect_devices, devices: {region: north, fraction: 0.53}, mode: silent, backlog_h: 48, save_as: storm},
  {at_s: 10, action: reconnect_devices, devices: storm, spread_s: 5},
  {at_s: 50, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3650},
  {at_s: 68, action: cancel_event, event_id: E1}]'
```

## Results

One value per run, in order. A bold ratio is a worse median outside the range of f594c82f.

| Measure | f594c82f | 0390a0b4 | Ratio of medians |
|---|---|---|---|
| Event, reach p95, s | 0.85, 0.80, 0.75 | 0.73, 0.72, 0.72 | 0.90 |
| Cancel, reach p95, s | 0.58, 0.57, 0.57 | 0.67, 0.56, 0.56 | 0.98 |
| Server CPU per command, net of idle: event, µs | 56.3, 57.8, 50.6 | 42.3, 53.1, 56.8 | 0.94 |
| The same for the cancel, µs | 6.1, 10.3, 7.0 | 16.7, 8.7, 7.7 | 1.24 |
| Server CPU over the timeline, from `node-usage.jsonl`, s | 233, 199, 210 | 243, 203, 197 | 0.97 |
| A device's reconnect to its durable backlog, p95, s | 2.26, 2.23, 2.24 | 2.43, 2.40, 2.42 | **1.08** |
| The same for the slowest device, s | 8.9, 9.1, 10.1 | 9.0, 8.7, 8.6 | 0.96 |
| First reconnect to the last durable backlog, s | 12.1, 12.5, 12.1 | 13.3, 12.2, 13.0 | **1.07** |
| Event status, p50 of 17 or 18 requests, ms | 9, 9, 9 | 13, 12, 12 | **1.33** |
| Live heap per device and node, bytes | 499, 495, 500 | 533, 523, 499 | **1.05** |
| Simulator lag, p99, ms | 58, 56, 56 | 97, 83, 311 | **1.73** |
| Online devices not yet released at the end, 12 s after the cancel | 0, 2, 1 | 1, 0, 0 | |
| Time that the vCPUs waited for the host, s | 42, 1, 27 | 90, 2, 9 | |

The ranges of the last durable backlog and of the heap overlap, so three runs do not establish those two differences.
The host delayed the vCPUs most in the first pair, whose wait also covers the training of the AOT cache.

## After the second pass of fixes

The same method at 3f2db61b, which adds rounds that a majority confirms, and recovery records. All six history checks had 0 violations.

| Measure | f594c82f | 3f2db61b | Ratio of medians |
|---|---|---|---|
| Event, first command, s | 0.24, 0.18, 0.21 | 0.21, 0.37, 0.23 | 1.10 |
| Event, reach p95, s | 0.82, 0.71, 0.74 | 0.76, 0.95, 0.79 | 1.07 |
| Cancel, reach p95, s | 0.57, 0.55, 0.57 | 0.61, 0.66, 0.56 | **1.07** |
| Server CPU per command, net of idle: event, µs | 51.3, 53.2, 57.4 | 61.8, 75.4, 63.3 | **1.19** |
| A device's reconnect to its durable backlog, p95, s | 2.2, 2.2, 2.2 | 2.4, 2.4, 2.3 | **1.09** |
| First reconnect to the last durable backlog, s | 12.6, 11.5, 12.1 | 14.0, 13.3, 12.8 | **1.10** |
| Event status, p50, ms | 9, 9, 10 | 13, 13, 13 | **1.44** |
| Live heap per device and node, bytes | 501, 499, 495 | 532, 510, 507 | **1.02** |
| Time that the vCPUs waited for the host, s | 106, 115, 15 | 31, 63, 11 | |

One run of `./gridshed bench reconnect-storm` at 5M devices and 3f2db61b, on 32 cores, had 0 violations. The worst region's p95 was 3.85 s for the event and 3.30 s for its cancel.
One run of f594c82f had given 3.2 s and 2.6 s.

## Not measured

- Which commit causes a difference. The barrier was not measured alone, and each commit ran with its own simulator, whose higher lag may add to the times.
- The maximum upload rate, and uploads during an election of the control log, which now wait for its leader.
- Commands during a storm or a fault, 5M devices, separate machines, MQTT, results, file imports and backups.
