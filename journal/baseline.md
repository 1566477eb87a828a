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
