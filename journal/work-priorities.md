# Three priorities

## Problem

Gateway threads ran at nice 11, so that read barriers would not wait for them. Every scan, export, quote and survey ran at nice 0, and took ten times their share. One export at a cell's API delayed a cancel to 8 s ([the stress test](reports/stress.md)).

## Options

| Option | Verdict |
|---|---|
| Run every request and task at a high nice value unless it declares otherwise | Not built. A new thread inherits the nice value of its creator, and no unprivileged process can lower it again. Such a task starts virtual threads and RPCs, whose pools create their threads on demand, so a carrier that serves cancels would end up in the background for good |
| Nice values alone | Not enough. A container's CPU quota throttles all threads together |
| Nice 19 for the background | Rejected. A starved thread [delays every safepoint](review-of-checks-after-44df8a5a.md#threads-at-a-raised-nice-value) |
| **Nice 0, 4 and 10, a pool of three quarters of the processors, and a cooperative pause during bursts** | Chosen: `WorkPriority`, `CommandBursts` |

The pause is in the pool, in the output stream of every export route and between the slices of a search, so later work of those kinds gets it without asking. It lasts at most 5 s, and then leaves 1 s, so a constant stream of events cannot starve a result.

A search's first slice never waits, so the console's short lists stay prompt during an emergency. Imports do not wait either: exemptions follow them in the same outbox.

The effect on a cancel beside an export has not been measured yet.
