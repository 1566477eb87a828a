# Operating a region of several cells by hand

A developer who had not written the cells ran them through the CLI and the API: real processes, one voter per site, and 1,500 simulated devices.
Both regions began with one cell and grew with `region add-cell`, so each had a cell with the region's name. Each case ran once.

## Found

| Case | Result | State |
|---|---|---|
| `region rebuild north` after a restore of both cells | It rebuilt the first cell and answered `In effect in: north`. The second cell, with 548 devices, still needed its rebuild. | Fixed. The region is effective only if its other cells are ready, and the answer names the rest. |
| `GET /v1/archive` after `region add-cell` | It omitted the new cell, because the route kept the configuration of the node's start. By reading, 0.3.0 omits an added region too. | Fixed |
| `exemption list --site north`, with an exemption in two cells | The CLI failed with a stack trace. The merged exemption had an empty list where one cell omits the field. | Fixed |
| Premises readings of a home without devices, then `region add-cell`, then the home's first device | The device went to the new cell, and `readings show` fell from 50 Wh to 0. A second import repaired it. | Open. It needs the same copy as [a move](bugs/premises-readings-stay-after-move.md). |
| One `vendor_group` for enrolled devices of two cells | The import gave no warning, and a move within the region changed nothing. A removal and an import joined them. | Open |
| `event status` with one cell paused | `Measured` was 0.037 MW, `PARTIAL, without: north`, but the only other region had 0.007 MW. | Fixed. The status names the cells in `unmeasured_cells`. |

`CellsEndToEndTest` covers the fixes.

## Correct

- Exemptions from before `add-cell`, from a medical list and from the region's own API, covered devices that moved to the new cell, were enrolled there, or changed to an exempt home.
- Without the center, one request exempted, opted out or removed an exemption in the region. A cancel was `unknown` while one cell was not started, or needed a rebuild.
- An amend of the scope brought the new cell into an earlier event. An event with steps ran in the region, and was cancelled locally.
- With one cell paused, a result and a payment run named the missing cell. The next run paid the rest: $1,215.38 in all for 1,198 devices at $1 and 8.691 kWh at $2.
- A restore of only `north/north`, a return to a backup from before `add-cell`, and `cluster restart` of a region in an event all completed.
- In a second cluster of two cells, an amend was held for a second approver, and the approved shares summed to its target.
- Device, credential and result exports had the whole region. An added cell got a connector process.

## Not tried

OpenADR, feeder limits, the console, real chargers or vendors, a market's baseline, cuts between running cells, and sites of several voters.
