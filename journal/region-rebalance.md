# Rebalancing a region's cells: a design

**This is not built.** `region add-cell` gives a region an empty cell, which then gets only new substations. Figures marked (c) are computed; the others are from [the study of the control path](reports/control-path.md).

## Problem

A cell of 2.4M devices must become two in under 10 minutes, while it serves. An emergency meanwhile must be reached within 3 s, and no result or payment may change.
A move between cells exists, and keeps one owner per device through any fault. It falls short in five ways:

| Gap of today's move | Size for 1.2M devices |
|---|---|
| Baselines in the new cell start at the move, and premises readings do not follow | The methods look back 45 days. At 288 readings a day and about 3 bytes each, that is 47 GB (c) |
| The source keeps a transfer record per device in its heap, and the destination an entry | 620 and 270 bytes per device: 744 and 324 MB (c), for good |
| No event selects a device from its release to the next interval boundary | Up to 5 minutes |
| It releases a curtailed device, and takes a control device out of its arm | Every home in a running event |
| An event has shares only in the cells that existed at its creation | A scheduled event would lose half its capacity |

Its speed is no gap: 240,000 devices took 11.7 s, so 1.2M take about a minute.

## Design

**The unit is a substation,** less its homes that have a connector's device. Placement already keeps substations whole, so a feeder's event stays in one cell.

1. **Plan.** The center logs a list of substations, each with a source, a destination and a phase. Any leader resumes it. The plan takes the largest substations that do not overshoot the mean.
2. **Widen the events.** The center adds the destination, with a share of 0, to every unfinished event that has a share in the source. `Share.is_added` and the rebalancing of shares exist.
3. **Copy the history.** The source cuts its readings log at an index, and writes the unit's readings as sealed segments. Each destination voter fetches them from a source voter in its zone, checked by hash.
   The destination's readings log then commits only the list of hashes, once a majority has the files and the archive has them too. The source's event days travel with them, since a baseline skips those.
4. **Forward.** From that index on, the source puts the unit's new, late and corrected readings into its outbox for the destination, and keeps its own copy. The center sends premises readings and corrections to both.
5. **Hand over,** in the last 30 s before an interval boundary, and for at most a tenth of the region's devices at a time. The release entry names the unit.
   The source's apply skips each home that is in an arm of a running event, or in its rebound window, and answers with the homes that it kept. Only the source knows that at the instant that counts. A later pass takes them.
6. **Forget.** The source moves the confirmed transfer records into its record store, and keeps one bit per device in the heap. A redirect then reads the store, off the gateway's thread.

**Invariant: a copied reading is an input of baselines only.** Ownership periods already decide which cell credits an interval, so no reading is paid twice. A result's cut must name the copied segments, for its audit.

## Options for the history

| Option | Verdict |
|---|---|
| Through the destination's Raft log | The leader sends five copies: 47 GB take an hour at 500 Mbit/s (c), on the link that carries commands |
| Voter to voter, beside the log | Chosen. Six links in parallel take 13 minutes for 45 days (c), and under 5 for the 15 days that `average_10` mostly needs. So copy the newest days first |
| The destination reads baselines from the source for 45 days | No copy, but a result would depend on two cells' logs, which [moved readings](moved-readings.md) rejected for the audit's sake |
| Clone the whole cell from a snapshot, and drop half in each | The fastest, but two logs would share a history, a secret and an archive |

So **10 minutes are within reach only with a short history or a faster link.** The copy needs no pause, so its length costs nothing but time.

## Open questions

- A stratum's controls are drawn per cell, so a later event's estimate differs within its sampling error from what one cell would have given. "No result changes" can hold only for published results and for baselines.
- Step 4 makes the destination's copy lag. The handover must wait until the outbox has passed the release, or a baseline lacks its last day.
- A device's key belongs to the source's secret, so the center sends it to the destination, which stores it. That is part of the 270 bytes, and belongs in a column.
- A restore of either cell between steps 3 and 5 must return the unit to step 3. The plan should name the `cell_id` of both.

Build the record store of step 6 first, then steps 2 and 5, which also improve `device move`. Steps 3 and 4 are most of the work.
