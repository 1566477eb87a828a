# Old entries are replayed only up to a checkpoint

## Problem

Every change of a state machine's behavior needed a version gate, since an old entry must replay to the commands that it produced before. There were 73, and one that was missing had
[made replicas diverge](bugs/upgrade-diverges-replicas.md). The redesigns of moves, credit and steps would each have kept their predecessor behind further gates.
No released commit takes a snapshot at shutdown, so each replica arrives with a snapshot of another index, and a tail that may not be committed.

## Invariant

The live state machine applies only entries of its own version. Its first state is a function of the log's prefix before the checkpoint, which is the first entry of that version.
The checkpoint enters a log only after a majority of the voters has converted its state on trial.

## Options

| Option | Verdict |
|---|---|
| More gates | Every replaced mechanism stays, interleaved with its successor |
| A transitional release that commits a checkpoint before it stops | No replay code, but the data of four existing commits would not open directly |
| Load the old release's jar in a class loader | No copied source, but a binary in the repository, and conversion steps without types |
| Convert each disk at the start | The tail's commit index is unknown until a leader exists, so replicas would convert at different indexes |
| **A frozen copy, and a checkpoint in the log** | It costs the lines below. They depend on no live class, and go when version 4 is no longer supported |

The conversion is a list of steps over the snapshot's messages, and unchanged fields carry over by their numbers. It does not use the checkpoint's index, so a backup converts as a log does.

## What failed

- The first version proposed the checkpoint as soon as one node had converted its state. One upgraded node then stops its whole site, which is [an earlier bug](bugs/crash-during-upgrade-stops-site.md)
  made certain. The rule of the majority fixes both.
- The readings log seemed to need no checkpoint, since nothing is converted. But a waiting node could lead it, and stop the old nodes with its first entry. Its checkpoint also has to follow the
  control log's, or a failed migration would leave a readings log that the old release refuses.
- Two upgraded voters of three were expected to be ready. Their control log is, and takes a cancel. But the third stops at that checkpoint, possibly before the second has passed the restart rule
  of the readings log, which then waits for the third's upgrade. So the procedure does not wait for readiness between nodes.
- Under 0.1.0, three overlapping events in a fleet of 400 left the third without devices, since each holds out half. The check gives each event its own device types.

`ListedRoundFetcher` is deleted. The frozen copy still reads the files that it stored, so a cell of 0.2.0 that is stuck at a round must run f5ea7f3c once.

## Cost

| Lines | Added | Deleted |
|---|---|---|
| Live code, with the checkpoint's protocol | 474 | 843 |
| The migration's mechanism | 624 | 22 |
| The frozen copy: 14,848 of Java and 1,805 of messages | 16,653 | |
| Tests and scripts | 620 | 295 |

Deleting listeners, prefetching and every member that neither the replay nor a step reaches later removed 3,000 of the copy's lines (ec9db464).
A new step that needs a deleted query takes it back from that commit.

From f5ea7f3c to 3cc6815f, with every other change of that time, and a moved file counted as both:

| Lines | Added | Deleted |
|---|---|---|
| `core.region` | 4,984 | 2,651 |
| `core.center` | 3,822 | 2,445 |
| `core.readings` and `region.readings` | 2,822 | 750 |
| `migration`, of which 1,332 are neither the frozen copy nor messages | 14,953 | |

| State, without events | Conversion in three runs, on 4 cores of a loaded machine | Heap before, during and after |
|---|---|---|
| A center with 5M devices | 3.8, 4.0 and 5.3 s | 397, 766 and 397 MB |
| A region with 2M devices | 2.1, 2.6 and 3.1 s | 181, 333 and 180 MB |

Until the checkpoint, the center also holds its decisions and audit log in memory instead of its record store.

## Tests

- `model/upgrade.pml` has 153,523 states, and its three injected bugs are found. The deterministic simulation has no proposer of an old version. `ReleasedHistoryTest` instead replays
  the logs of each release's own simulation, from five snapshots each.
- `check-upgrade.sh` runs 11 nodes and 1,000 devices of the old release. It passed once from each of the four commits, in 620 to 704 s, with 2,234 to 2,346 distinct commands.
  That was before the steps for curtailment periods existed. From 36f9b54 and f5ea7f3c, the loaded machine let the scheduled event begin before the last site was upgraded.
  With those steps it passed from 36f9b54, 39bdb798 and f594c82f. With record stores and the trimmed copy, it passed from 36f9b54, f594c82f and f5ea7f3c, and was not run from 39bdb798.
- At f0ca1691, with the final formats, it passed once from each of the four commits, side by side at a load average of 300 to 500: 1,264 to 1,283 s, and 2,442 to 2,596 distinct commands.
  Each run has SIGKILLs, lagging followers, running events and a recent move. At that load the scheduled event began before the last site was upgraded.
- That script required a positive shed of each event. Two of them last 30 s, with totals such as 278 and 294 Wh at standard errors of 134 and 98 Wh, so it failed by chance.
  Only the long event keeps that check. All three now need measured intervals, a nonzero total with a positive upper limit, a passing audit, and a treated row for each device that curtailed by its own log. A second reader accepted that.
- Removed, since they applied old entries to the live state machines or tested the fetcher: `Version1ReplayTest`, and one case each of `OpenAdrTableTest`, `UsageWaiverTest`, `RequestRunnerTest`,
  `CompactRoundTest` and `DivergedReplicaTest`. `ConversionTest` took over the two that concern converted state: former members of an exempt home, and a decision's principal.
