# One request to a cut-off region reaches all of its cells

## Problem

Without the center, an operator cancels or exempts at a region's own API. A region of several cells has no shared log. The answer
may be `acknowledged` only if every cell has the change, and a refusal must mean that no cell has it.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| The CLI calls each cell | Any other HTTP client would cancel in one cell, and read `acknowledged`. |
| The receiving cell logs the request, answers `pending`, and delivers it later | Each cell needs an outbox for each sibling, with fences across restores and rebuilds. A request to a cell without a leader would reach no other. |
| The receiving node calls every cell, and keeps no state | Chosen. The cells' logs hold everything, so any node can make the next attempt. |

## Rules

- **A silent cell makes the outcome `unknown`, with status 504.** `pending` promises a later delivery, and nothing would make it. The other cells have
  the change at once, and the answer names them. The client repeats the request with its idempotency key.
- **A cancel does not wait for a silent cell** before the others apply it. An exemption first asks every cell which of its devices and homes it has, for at most 3 s.
- **An exemption of devices needs only their cells.** A home or an event can concern any cell, and needs all.
- **A refusal is final only once every cell has logged it.** Otherwise one attempt could be refused while a delayed one applies elsewhere.
  Once any cell has applied a part, the others follow it.
- **A cell logs the cancel of an event that it has not received.** The center's delayed delivery would otherwise start it after the acknowledgement.
- **All parts of an exemption have one identifier,** derived from the request, so the center merges them into one record.

## What the center had to learn

A removal at a cell's API keeps the devices of other cells covered. When both cells of a split home removed its exemption, the center's merge of the
second removal covered the first cell's devices again. It now leaves out the devices that an earlier removal has uncovered (`RestrictionCoverageTest`).

## Reads

A list or a device's details fail while a cell that they need is silent, because one cell's part would read as the region's. Health and an event's status
name the silent cell instead. `?cell=` reads one cell's part through any node.

## Measured

In `scenarios/cell-faults.yaml`, with three cells of one voter on an overloaded machine, a cancel was acknowledged after 0.7 s, and the exemption of 75
curtailed devices after 2.0 s. These are single runs.
