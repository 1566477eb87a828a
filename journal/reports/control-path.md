# The control and state path of a large region

**Make a region a named group of ordinary cells, each of six voters and at most 2.5M devices, and shorten the first round without a new log entry.** 12M devices become five cells on the same 30 nodes. A node's costs that grow with the region then fall to a fifth.

Figures are measured at cae91416 unless marked (c), computed, or (d), from the project's documents. Runs used real processes: one center node, one voter on four cores, loopback, a warm page cache and a loaded host. Presence and confirmations were synthetic, so times end when the round is applied. Background times and program limits come from `ControlPathBenchmark`, in one JVM. **No run had connected devices, or five cells of six voters.**

The design as built differs in two points: it logs placements, and it plans live rebalancing.

## 1. Where the time goes

### Request to first round

Milliseconds, over three events at 12M and five at 2.4M. Each selected a quarter to a third of the devices.

|Stage|Grows with|12M|12M, prototype|2.4M|2.4M, prototype|
|---|---|---|---|---|---|
|Two sequential quotes, each running the plan solver|Partly the region|143-218|8-19|66-101|10-27|
|Center's commit, delivery, cell's commit|Nothing|10-19|9-14|14-30|10-19|
|Rank and plan, on the leader|Region|173-250|174-225|39-73|28-104|
|Compact, on the leader|Region|133-148|43-52|33-66|10-20|
|Expand, on every node|Region|73-75|15-23|18-28|3-5|
|Commit and apply, on every node|Region|186-223|79-85|40-65|18-28|
|**Total**||**747-918**|**342-386**|**217-340**|**90-180**|

The survey is normally **not** on this path. These cases are much slower:

|Case|Effect|
|---|---|
|The cached survey is invalid, as after a cancel|**7.1 s** at 12M; 1.7 s at 2.4M. Three threads survey at once|
|Programs have limits, which `large-region-faults.yaml` omits|Applying 8.1M commands takes **0.9-1.3 s**|
|The candidate table lags|Entries of 395-565 kB, too large to be announced|
|Two nodes of a cell without zones are silent|The emergency's fallback, `getRegionStatus`, waits **1.5 s** for a partition query|

I did not establish which caused the published 3.3 s.

### Background

|Work|Where|12M|2.4M|
|---|---|---|---|
|Survey, every 10-60 s|Each voter|4.3-5.4 s|0.8-1.1 s|
|Sampling, per round|Divided among nodes|2.0-2.5 s|0.4-0.5 s|
|Eligibility and pools, per round|Leader|0.5 s (c)|0.1 s (c)|
|Applying a cancel; its confirmations|Every node|17 ms; 210-280 ms|5 ms; 45-70 ms|
|Resident memory|Voter|1.7-3.0 GB|0.72-0.95 GB|

The replicated state takes 83 bytes per device, of which shadows take 2.

### Restart

|Seconds from the start|Cell, 12M|Cell, 2.4M|Center, 12M|
|---|---|---|---|
|Restore begins|1.5|1.3-1.6|1.8|
|Restore ends|2.8-2.9|1.8-2.1|3.9, of which 1.4 rebuilds indexes|
|Log opened and replayed, leader elected|7.6-8.3|3.3-3.6|5.0|
|Cancel acknowledged by the cell's API|8.3-9.0|**4.4-4.6**||

A cell is limited by replay, not by its snapshot.

### Import and results

- Importing 12M took 45 s into one cell and 42 s into five. The center's 8 µs per device limits both. The 45,000 a second on 30 nodes (d) is the leader's 29 copies; five cells put 29 times fewer bytes on a leader's link (c).
- A result row costs 36 µs of CPU, or 82 µs in a cold JVM. Only voters compute, so 24 of 30 nodes contribute nothing.

## 2. Options

Line counts are estimates, without tests.

|Option|Gain by itself|Lines; classes|Stored formats|Risk|Verdict|
|---|---|---|---|---|---|
|(a) Committed, pre-ranked order|First round 0.15 s at 12M (c). Nothing else|1,500; 20|Entry, snapshot|P2: pinned table. P8: a key drawn before its event|No|
|(a′) The prototype: memoized survey, bulk apply, standing quote|Halves the first round|900; 20|None|P2: parallel apply. P6: flag bitmaps|**Build**|
|(b) Partitions under a new coordinator|As (b′)|6,000; 80|All|P3, P4, P9, P10: a third level of reconciliation|No|
|(b′) Several cells per region, under the center|A fifth of the state and scans per node; 30 nodes store readings and compute results; digests between 75 pairs instead of 435|1,500; 35, outside `core`|One topology field|P4: a cut-off cancel needs five calls|**Build**|
|(c) Thin gateways|At most 77 of a non-voter's 235 bytes (c). Nothing for voters|4,000; 40|New stream and snapshot|P4, P6: a second freshness protocol. The gateway uses 22 registry methods|No|
|(d) Partitioned readings, three copies|Half the disk of (b′)|3,500; 40|Cuts, manifests, archive|P7, P8. Three voters stall with one down and one restarting|No|
|(e) Mapped snapshots|50M identifiers: 1.5-1.9 s becomes 1 ms. A cell gains at most 0.5 s|2,000; 15|Snapshot, archive|P3: lazy checksums|For 200M only|
|(e′) Deferred center indexes; the client cancels at the cells|Center of 50M: 11.9 s (d) to 6 s (c). Cancel: 4.6 s|350; 6|None|P6: a lookup before its index exists|**Build**|
|(f) Failover|Below|100; 3|None|Needless elections|**Build the retry**|

I paused the leader's zone at the request, with six voters and 200,000 devices:

|Election timeout|New leader|Round applied|
|---|---|---|
|500 ms, 9 of 12 trials|0.47-0.78 s|0.71-1.0 s|
|The other three|1.2, 1.2, **6.0 s**|1.4, 1.4, **6.1 s**|
|250 ms, 7 trials|0.23-0.31 s|0.42-0.54 s|

`FailoverTrigger` waits a whole timeout after a failed pre-vote, which fits the 1.2 s. The 6 s is untraced.

Other systems, from memory:

- KRaft and TigerBeetle keep one fully replicated log and bound its state. Kafka scales by independent partition logs, like (b′).
- FoundationDB's tagged streams are (c), and need its recovery protocol.
- Slicer and Shard Manager keep a sticky assignment off the request path, like the placement below.
- Orleans' default directory tolerates duplicate activations, which P2 forbids.

## 3. Design

### Cell groups

What the code calls a region stays one cell. The center already divides targets, ramps and feeder limits among cells, and sums their results.

- `RegionConfig` gets an optional `group`, the operator's name. `ClusterConfig.listCells(name)` expands it. An existing region is a group of one.
- **Invariant: only the topology stores a group's name.** Requests expand it before the commit, and views sum by it. So P1-P10 hold per cell, with today's models and checkers.
- `CellPlacement.findCell` runs in the import's check. It takes the first of: the device's present cell; its vendor group's; its home's; its substation's; a rendezvous hash of the vendor group, else substation, else home. It stores nothing, and never moves a device.
- `CellGroupClient` sends a local cancel or exemption to every cell under one idempotency key. It reports `acknowledged` only if all do. A cancel also takes this path when the center is silent for 1 s.
- `ClockSynchronizer` now connects to every voter of every site at a start. It must sample, and count, one cell per group.

The costs:

- An event that names a region is refused if one of its cells has no quorum.
- Cut-off cells keep their shares, and do not rebalance among themselves.
- A feeder's event uses six links: 1.2 s for 960,000 devices (c).
- Connectors and vendors' quotas are per cell. The known issue of homes in two regions becomes more frequent, and must be fixed.
- **Splitting a live cell is expensive.** Moving 240,000 devices took 11.7 s, and added 620 bytes of heap per device at the source and 270 at the destination. Choose the cells at enrollment.

### First round

The order key is still drawn per event, and eligibility is still checked at apply. Changes 1 and 2 selected identical devices in seven compared events.

1. **Bulk apply.** `IntColumn` keeps bitmaps of the ownership and opt-out flags. `RosterWriter` skips the empty scope's filter. Program limits are evaluated per block in parallel, and merged in block order.
2. **`SurveyMemo`.** After each survey or table version, the leader announces the compact survey, and every node expands it in the background. Invariant: a memoized expansion equals a computed one. A miss takes today's path.
3. **`getStandingQuote`**, a new RPC: a barrier and a cached curve, with no partition query. Emergencies of whole regions use it at once. The curve must carry the restore window per target, which the prototype omits.
4. The first plan is solved beside the ranking.
5. One survey runs at a time, in parallel by block, and starts as soon as an event finishes. Do not serve an invalid survey: devices dropped at apply could bias the arms.

### Restart and failover

- The center rebuilds its directory's indexes in the background. Every lookup awaits them; a cancel needs none. Replaying an exemption still waits.
- `FailoverTrigger` repeats a failed pre-vote after 100 ms. Keep 500 ms until 250 ms has run on saturated links.

## 4. Order of work

Package 1 lands first. Packages 2-4 depend on it, and 5-8 start at once.

|#|Package|Owns|
|---|---|---|
|1|Groups; then scenarios and the checker|`RegionConfig`, `ClusterConfig`, `TopologyService`, `cluster init`, `region add`, `simulator`|
|2|Placement|`CellPlacement`, `DeviceFileParser`, `StagedImport`, `DeviceService`, `LabelledMove`, `center/readings`, `center/markets`|
|3|Requests and views|`EventQuoter`, `EventViews`, `RegionService`, `ForecastService`, `center/openadr`, `center/results`, `console`|
|4|Local API, connectors|`CellGroupClient`, `ConnectionOptions`, `connector`|
|5|Bulk apply|`RoundApplier`, `RosterWriter`, `Eligibility`, `ProgramStore`, `Bitmaps`, `IntColumn`|
|6|Survey memo|`core/selection`, `ExpansionCache`, `RoundScheduler`, `RoundService`, `RoundConfirmer`|
|7|Survey and quote|`core/dispatch`, `RegionLink`, `ReturnQuoter`, `RegionControlRpcService`|
|8|Restart and failover|`FailoverTrigger`, `ClockSynchronizer`, `SiteComparison`, `DeviceTable`, `CenterStateMachine`|

`time.md` has since run five ordinary regions on 30 machines. Gate packages 5 and 6 on replaying recorded logs to equal states.

## 5. Feasible targets

All are computed from the above.

|Measure|Target|
|---|---|
|First command, any region size|Median 0.2 s, worst 0.3 s; 1 s directly after another event's finish|
|Through a zone's loss|1.2 s, once the 6 s election is explained|
|Cancel acknowledged after power returns|5-6 s. **Reach is not bounded by this:** 18 of the published 33 s follow the restart|
|Resident bytes per device of a 12M region, per node|90-120|
|Import|250,000 a second. 750,000 needs work at the center|
|Result of 12M rows|7 s, from 31.5 s (d)|
|50M in 16 regions|27 cells, 162 nodes|
|200M|55 cells of up to 4M, since key generations allow 64. The directory ends at 134M (`DeviceIdTable.MAX_COUNT`), and needs wider slots and (e)|

`../prototypes/control-path/` has the sources.
