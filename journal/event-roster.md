# The roster of an event

## Problem

Results read the present registry, and patches with different lifetimes tried to undo that: a copy of each changed record per event of the last 30 days, the previous version's rows, and a bitmap of
restricted candidates in the design. Independent tests of payments found eleven ways to pay the wrong home, and the copies exhausted the heap ([the bugs](bugs/past-follows-present-registry.md)).

**Invariant.** A home and program earn an event's credit exactly if one of their devices was curtailed, or could have been, while it had them. Each Wh belongs to the home and program under which the device was last
curtailed. No entry after the event changes either. `RosterModelTest` compares 300 seeded histories with a model that knows each minute's home and true shed. It has one region, and no occupants.

`PaymentModelTest` has two regions, moves, occupants, and the center's real runs and exports. It restates each history four times in 400 days, and compares a random resource's export with the rows of a view under the market's method.
It has one event per history, and only device meters. 300 histories passed. The one earlier failure, seed 37, was the test's: the region had rejected a scripted round, and the test now asserts that none is.

## Design

Three append-only records on disk, which only `EventRoster` joins:

| Record | Written |
|---|---|
| A device's earlier home, feeder, program and metering, with the log index and time of the change | Once per change, whatever the number of events |
| An event's roster entries: the candidates that became eligible, and those whose home or program changed since | At each start, and at each round that finds any |
| The event's curtailment periods | As before |

Only a start or a round begins a curtailment, so those are the times at which a device "could have been curtailed". The start is exact: the state before the first entry after it. The heap has one bitmap per unfinished event, as a cache.

## Options

| Option | Why not |
|---|---|
| Copy every candidate's record into the event | Devices times events, on the log that carries cancels. A copy at the first selection is also wrong after a later change |
| One record per device and event, that of its begin | The state before this change. A device that is selected after an import paid its former home |
| Bar a device from the rest of an event once its home changes | No row would need two homes, but renaming a program during an emergency would shed nothing |
| One row per device and home | The device index is the row's key in pages, proofs and differences |
| A history of every restriction, by device | Each result would scan every opt-out ever made |
| Keep the restricted candidates in the design | It had no times, so it could not say in which home a device was eligible, and it missed scope and presence |

So a row names its first home, and `other_homes` has the others with their part of the shed. That is manifest format 4.

## Format version 5

Its entries must reach one state from any of its snapshots, and those hold the copies by event. Replaying an import into the new history would give replicas different states. So the replay still saves by event, into `SavedRecords`:
pages of 64 devices in the record store, with each distinct record once and a bit per event. A snapshot's copies stream into the same bytes. They stay for good, and a published row overrides them.
An event that had started by the upgrade keeps all its candidates, as its release did, and the ledger takes back no credit that the release booked for an event that never began.

## Limits

- An interval in which a device was curtailed in two homes goes to one of them. Totals by feeder use the row's first feeder.
- A row's `unit`, which only affects the standard error, is read from the registry at the first version. So is whether a home that changed during the event is a large site.
- A treated device that never received its command has a period, and so earns the credit, unless [its readings prove that](bugs/command-that-never-arrived-earns-credit.md). The log cannot tell it from one that obeyed while offline.
- The change feed reads the center's directory, not this roster.

## Wrong guesses

- I first read a device's history from the event's first selection on. Seed 148 lost a credit: rounds had found devices eligible before any was selected.
- A device without a row, because its home is treated, lost the credit of its own program, which the same home earned as a control. The treated row now names that program.
