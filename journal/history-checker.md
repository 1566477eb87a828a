# History checker

## Problem

The promises speak of what servers commit, but the history has only what devices and the operator saw, stamped by a simulator
that can lag. A checker that is too strict raises false alarms under load, and one that is too lenient passes everything.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is a curtailment stale? | By the time of its row, or by the request that it answers | Both. A reply to a request sent after the acknowledgement is stale with no tolerance, which is what a missing read barrier produces. A push has only its arrival time, so it gets 1 s plus the simulator's recorded lag. |
| Must an online device apply the release? | Apply it, or be sent it | Be sent it. The history does not record held messages, so only the server's part can be demanded. |
| Is a pass evidence? | A violation count alone, or a count of cases too | Cases too. The first real history had no violations, and four of its eleven checks had nothing to examine. |
| Sort by device, or stream? | Sorting needs disk and a second pass | Stream each file on its own thread into primitive arrays by device. One device's rows are in one file, so there are no locks. Only P2 keeps a list: 24 bytes per distinct command. |
| When may a region make no progress? | Model elections exactly, or excuse every possible outage | Excuse them: two impaired nodes, or 30 s after a restart. The history does not list a cell's members, so it cannot be exact. |

## Wrong guesses

- P7 was to compare each row's energy with the acknowledged readings. The simulator merged a device's acknowledgements into one
  run that straddled the event's window, so that comparison could never have fired. Runs are now cut where curtailment starts
  and ends.
- A rule that no appliance curtails before its event's start was dropped: a ramp-in begins earlier, and the history does not
  record its length.
- A result row's own reading count includes the history that its baseline uses, not only the window. The history records the
  count of credited intervals instead.

Each checker has tests with a violating history, which must trip that checker and no other, and with the nearest legal one.
These are written histories. The [deterministic simulation](deterministic-simulation.md) injects bugs into running code.

## First real histories

`split-leadership.yaml` with 10,000 devices gave every check at least one case, and no violation. `cancel-race.yaml` with 20,000
gave no violation either, with the machine's load above 100 in both runs. A history of 1,000,000 devices took 13.5 s and 56
CPU-seconds with `-Xmx600m`, in one run. No history of 5,000,000 has been checked yet.

## Cost, at c091634

A history of 1,000,000 devices with one event and its cancel takes 14 s (56 CPU-seconds) in a heap of 600 MB, on a busy 32-core
virtual machine.

## Checks that could not fail

| Defect | Options | Choice |
|---|---|---|
| The longest lag of any event loop, at any time, was slack for every row. One stall hid 711 overruns of 10 s | Lag per loop and second in a file of its own, which needs a map from device to loop; or lag in each row | Each row has `lag_us`: the age of the loop's oldest unfinished timer, task or input. A stopping loop first runs what is due, so the end of a history needs no slack. A curtailment that is *applied* late gets none either, since the agent checks `deliver_by` whenever it runs |
| P4 demands a release only after 60 s, so a history that ended 45 s after its cancel passed with every release deleted | Refuse any history that ends within 60 s of a cancel, which lengthens the demo and most tests by a minute; or fail only if a release is still outstanding | The second, as `UNDECIDED`. Both storm variants now run for 200 s too |
| A directory without one shard's files passed, because its devices then had no rows | | The run records its shard count, and each shard its number of logs |
| A scenario written for P9 passed with P9 `untested` | Derive the claims from the timeline; or state them | Stated. A derivation would repeat each checker's conditions, and share their mistakes |
