# Results of a region of several cells

## Problem

A cell has its own readings and its own signing key, so it signs its own chain of versions. Operators, statements and exports name regions.
No reader may take one cell's part for the region's.

## Options

| Option | Result |
|---|---|
| A manifest's `region` names the cell | No format change. But a billing system that selects `region=north` reads only the first cell, without an error. |
| One cell collects the rows and signs for the region | The rows would cross cells, and one silent cell would stop every version. |
| A manifest has `region`, and `cell` if the region has several | Chosen. A region of one cell signs the same fields as in 0.3.0. |

## Rules

- A total lists each cell's version, and has `region_totals`. A region that lacks a cell's version has no sum, and `missing_cells` names the cell.
- A route that returns one chain refuses a region of several cells without `?cell=`, and lists them.
- A home whose devices are in two cells, or two regions, has no premises row: neither cell knows the other's share of the meter. The ledger pays it once,
  from its device meters. An export's `split-homes.csv` and a market's settlement list such homes.
- A market's load is stored per cell, and summed when it is read. Each cell selects its own baseline days, which is a [known issue](../docs/known-issues.md).

## Checks

| Check | Cases | Result |
|---|---|---|
| Deterministic simulation; every third seed splits a region in two cells | 400 seeds. The first 100 had 20 replacements of one of two cells, and 199 local changes in a split region, of which 39 reached only some cells. | No failure |
| Black-box test with `--cell-counts north=2`, payments, markets, equipment, webhooks and lost sites | One run of 240 s with one voter per site: 28 cuts, 8 kills, 7 pauses, and the loss of the center and of one cell | No violation. The independent model agreed on 975 amounts from device meters and 455 from premises meters. |
| The same, with another seed and three voters per site | One run of 240 s: 12 cuts, 5 kills, 7 pauses, 2 empty disks and a lost center | The model agreed on 1,389 and 530 amounts. 2 of 769 market shares differed from it, both idle intervals of one device in a region of one cell, which the result gave to the device's previous event. |
| `scenarios/large-region-job.yaml`, scaled to 30,000 devices and three voters | Five cells; a lost zone, and a power loss on every node | No violation. The payment run wrote 17,504 lines in 3.4 s. The machine was overloaded, so its reach times measure nothing. |
| `scenarios/cell-faults.yaml` | 12,000 devices; one cell cut off, then its whole region | No violation. The two results were 0.25% below and 0.94% above the truth. |

The deterministic simulation has no payments and no premises meters, so only the other two check a split home's pay.
