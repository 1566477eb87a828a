# Entries of version 5 replay in the live state machines

## Problem

Most fixes after 44df8a5a change what `apply` does. Each replica arrives at the upgrade with a snapshot of another index, so an entry of that release must give the state and the commands that it gave before.
Versions 1 to 4 have a [frozen copy](upgrade-checkpoint.md) for that, of 13,000 lines.

## Invariant

An entry is applied by the rules of the version that its proposer logged. Up to the checkpoint, the state is a function of the log alone, whichever snapshot of the release a replica started from.
The checkpoint converts it by a function of that state alone. Only `apply` asks for the version, because no node serves before the checkpoint.

## Options

| Option | Verdict |
|---|---|
| A second frozen copy | Exact by construction, and the live code keeps no old rule. But it adds the whole of `core.region`, `core.center` and the record store again, and a site that a bug of 44df8a5a has stopped would stop in the copy too |
| A new field for each decision, and nothing else | Right wherever the proposer can decide, and preferred there. It cannot change a rule that runs on every entry, such as a period's accounting |
| **Such fields, and the logged version for the rest** | One boolean, `StateVersion.isVersion5()`, and one conversion at the checkpoint. The old branches stay until version 5 is frozen or dropped |

The earlier gates failed because there were 73 of them, for four versions, and nothing showed a missing one. Here there is one old version, it ends at a checkpoint, and `ReleasedHistoryTest` replays the release's own logs against its own snapshots.

The checkpoint of version 6 reaches the live state machine as an entry, so the archive records it and a restore replays across it. That of version 5 must not, since the archives of 44df8a5a have hash chains without it.
The readings log needs no state: each entry's version selects its rule.

## Limits

The conversion of version 5 has no trial run, which would need a second copy of the record store. If it threw, every upgraded replica would stop at the checkpoint.
The recorded histories cover only what the release's simulation reaches: no readings log, no premises meters, no payments.
