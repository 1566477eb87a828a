# One runner for background tasks

## Problem

`scheduleWithFixedDelay` stores an exception in a future and never runs the task again. The commit timer of uploads, the
forwarders, retention and the reconnect timer all discarded that future. One exception in the first would have left small
uploads waiting for good, with no log line. The other loops had three policies: halt the process, log and retry, or log once.

## Policy

| Option | Verdict |
|---|---|
| Halt on every unexpected exception | Right for state machines, whose state is then in doubt. A task holds no such state, and its defect would stop each next leader too, until the region takes no cancel |
| A policy per task | That was the old state, and each new task needed the decision again |
| Count, log and run again; halt on an `Error` | Chosen. The clock task used to halt, but a clock that is not sampled becomes invalid by itself |

An alert on every exception needs a sharp line between defects and outages. Our first line missed two kinds of
outage, which the [simulation found](simulation-findings.md), since it fails a seed on whatever would alert.

## Threads

Each task has a platform thread. Virtual threads are not preempted, so a few previews of a large region would delay a round.
A shared pool would let one unreachable region delay the others.

The simulation gives the same tasks virtual threads. Two things then kept every finished seed in memory, until garbage
collection took 39 of 75 s: `ExecutorService.close` parks with a real timeout of one day, and `newSingleThreadExecutor`
registers a cleaner. `TaskRunner.closeAndWait` therefore waits on a lock, and imports use a fixed pool of one.
