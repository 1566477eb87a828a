# The baseline

**Commit `a0d6ee7`** is the baseline against which later versions are measured. It is the first commit on which the whole job
was run at a million devices: enrollment, dispatch, hold, cancel and a verified result, on 15 server processes with TLS,
replication and fsync.

```sh
./gridshed scenario run scenarios/peak-event.yaml --device-count 1000000 --output /tmp/peak
```

One run, on a 32-core AMD EPYC virtual machine with 125 GB that builds and other clusters were using too (load average 120 to 260):

| Measure | Figure |
|---|---|
| Devices selected in the first round | 278,887 |
| Of those, confirmed within 60 s | 99.98% |
| Reach time, p95 / p99 / worst region's p95 | 15.2 / 24.3 / 17.8 s |
| Cancel time, p95 / p99 / worst region's p95 | 0.88 / 1.02 / 0.89 s |
| Online devices not released after the cancel | 0 |
| Commanded devices without a result row | 0 of 284,632 |
| Verified total against the truth | 13,435 against 13,481 kWh (-0.3%) |
| Time to publish the result | 6.7 s |
| Violations | 0 |
| Simulator | 3.8 cores; scheduling lag p99 4.7 s |

The first event took 17 times as long as its cancel, which sends as many messages. That pointed at cold code and at the
simulator's lag, not at the protocol.

One thing was wrong at that commit. Killing a region's and the center's leader during the demo cost only time, but the runner
counted each killed node as a violation, so the demo exited with 1. `97b50a6` is the first commit on which that demo was seen to exit
with 0, and on which the whole test suite was run.

## The same scenario without enough CPU

These runs are here because they failed, or nearly did, and each failure changed the design.

| Commit | Machine | Result |
|---|---|---|
| `33c1b09` | 8-core virtual machine | Never connected more than 826,000 devices: compilers and Raft's gRPC threads took most cores |
| `ba5b12e` | 8-core virtual machine | Reach p95 24.8 s, cancel 4.1 s, verified -0.1% |
| `97b50a6` | A slower 8-core virtual machine | Overloaded until the cancel: 145,000 of 764,000 devices confirmed, because the controller kept adding devices for the ones that had not answered |
| `97b50a6` | The 32-core machine, beside two other million-device runs | Reach p95 98 s, and only 91% confirmed at 60 s; cancel 0.79 s, verified +0.3%, 0 violations |

Two faults showed only under starvation: retransmissions multiplied the load that caused them, and the controller wound up while
commands were delayed. Both were fixed afterwards; on `f569df0` and the 32-core machine, beside a test run, reach p95 was 1.7 s. The lesson for measuring is that a figure taken on a shared
machine says more about the machine than about the commit.

## Against later code on 8 cores

400,000 devices were the largest of the sizes run to the end that the baseline carried on an 8-core virtual machine (AMD EPYC,
family 26). At 800,000 its cancel never reached 95%, and the checker found 58 violations, which we did not investigate. A run at
600,000 was stopped for time. The two versions ran in turn, with 0 violations in every run:

```sh
./gridshed scenario run scenarios/peak-event.yaml --device-count 400000 --output DIR --set duration_s=135 --set 'timeline=[
  {at_s: 10, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3630},
  {at_s: 40, action: cancel_event, event_id: E1}, {at_s: 130, action: request_results, event_id: E1}]'
```

| Measure, one value per run | Baseline | 9dd3e89 | Second machine: baseline | e422ba8 |
|---|---|---|---|---|
| Reach of 111,000 devices, p95, s | 7.3, 18.4, 21.5 | 1.6, 3.3, 2.7 | 24.1, 17.2 | 2.6, 2.4 |
| Cancel, p95, s | 3.3, 27.1, 9.6 | 1.2, 2.2, 2.4 | 26.5, 17.6 | 1.6, 1.4 |
| Connect and upload an hour of readings, s | 158, 315, 275 | 51, 113, 82 | 279, 279 | 78, 79 |
| Result published, s | 8.7, 12.7, 12.6 | 3.8, 6.4, 4.6 | 10.4, 7.6 | 5.6, 5.2 |
| Its error, % | +7.5, -2.1, +4.0 | 0.0, +4.1, +1.5 | +5.6, -4.0 | +1.2, +1.3 |
| Server CPU in the 135 s, from `/proc`, s | 491, 686, 640 | 275, 433, 435 | 671, 628 | 406, 377 |
| Peak resident set of all servers, GB | 10.1, 11.1, 11.9 | 8.1, 8.5, 8.3 | 12.1, 11.4 | 8.3, 8.3 |
| Live heap per device and node, from `jcmd`, mostly fixed cost, bytes | 1,059, 1,167, 1,082 | 813, 832, 839 | 1,148, 1,146 | 857, 841 |
| Simulator's lag, p99, s | 2.2, 15.9, 7.4 | 0.1, 0.4, 0.3 | 16.5, 9.6 | 0.1, 0.1 |

Each version ran with its own simulator, and the baseline saturates the machine, so the times compare whole runs and not the
servers alone. The event lasts 30 s, half of a reading interval, so the result's error says little about a real event.

One more pair, on a third machine, compared the baseline with be5a727; [docs/performance.md](performance-of-earlier-releases.md#against-the-baseline) has its times. The
results were 2.8% above and 4.1% below the truth, both within their 95% intervals of about ±8%.
