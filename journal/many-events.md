# Thousands of events in linear time

## Problem

Beside 2,000 feeder events, a leader planned 22 rounds a second of the 200 that were due ([the stress test](reports/stress.md)). `PassBenchmark 400000 2000` took 33 s for one pass, or 17 ms a round. Nine places each walked all events for every round or entry:

| Place | Share of the samples |
|---|---|
| `OverlapIndex`, twice a round | 18% |
| `RestRule`, four times | 17% |
| `RampBudget`, which recomputed every other event's peak | 14% |
| Publishing the events after an entry | 6% |
| Finding the periods that a command supersedes | 6% |
| `RosterWriter`, before every entry | 3% |

## Options

| Option | Verdict |
|---|---|
| A cache in each of those places | Not built. Each would need its own way to learn what has changed |
| An index from each device to its events | Not built. It is mutable, so every reader would need a lock, and an emergency would write a million entries |
| Select other events by their scopes | Wrong: a device can change its feeder, and stay in an event |
| **Immutable chunks of 32 events** | Chosen: `UnsealedEvents` |

An entry replaces one chunk. A reader that remembers chunks by identity visits only the new ones, and each chunk has the union of its events' devices, so a query for a feeder's devices tests 63 unions and about 32 events. Each state of an event computes its ramp once. Events keep their order, so apply stays exact: the benchmark's snapshot has the same hash before and after.

## Result

One pass over 2,000 events takes 2.5 s instead of 33, with the model fitted as on a node. It still grows slightly faster than the events: the ramp budget adds 2,000 cached peaks six times a round. Where the sum of the peaks exceeds the ramp limit, it still evaluates every other ramp at each step.

That figure is the third pass of one run inside one JVM. Real processes are not yet fast enough: with 2,000 feeder events, on a machine with six times more runnable threads than processors, a leader planned about 40 rounds a second and used 0.7 processors. A round took 60 ms, mostly waiting for the partitions' RPCs, and `RoundQueue` runs four at a time. An emergency beside them took 4.4 s to reach 95%, against 1.8 s alone, without a violation. The next step is one RPC and one entry for many small rounds.
