# Stress test of Gridshed 0.2.0

One region of three voters and one center node ran on a shared virtual machine, pinned apart from the simulator. Each JVM had `-XX:ActiveProcessorCount=2`, so one gateway shard.
Emergencies select 28% of the devices. Times are reach p95; "over N s" means that the cancel came first. Unless stated, a figure is one run, with 0 violations and a simulator lag p99 under 0.4 s.
The scripts that the sections name drove a real cluster through its API, and are not kept here.

## 1. Frequent setpoints exhaust the fleet, and status shows no shortfall

`setpoints.py GRIDSHED`: 100,000 devices; 9 MW alternates by ±10% every 2 s for 120 s, then stays at 9 MW.

| | Constant target (`100000 0 20`) | Alternating, 3 runs |
|---|---|---|
| Devices ever selected | 28,072 | 87,602–89,862, after 44–72 s of amends |
| True shed, 30–60 s after the last amend | 101% | **87%, 82%, 81%** |
| Status, MW | 8.97 ± 0.31 | 11.6 ± 7.3, 10.7 ± 5.8, 9.4 ± 4.1 |
| Verified; true kWh | 476; 488 | **596; 427** and **558; 426** (2 runs) |
| 95% interval, kWh | 397 to 568 | 389 to 813; −122 to 1,310 |

All three show `shortfall_mw: 0` and no alarm. Amends every 4 s also exhausted the fleet, and ended at 91%. The readings covered only 15 minutes before the event.

**Cause:** in `AssignmentHistory.findPools`, each decrease waives the minimum on time, but released devices rest for 5 minutes. So each increase takes unused devices from `DevicePools`, down to the emergency reserve, and the control group disappears. Nothing limits or reports that consumption.

## 2. Feeder events starve the gateway, and delay cancels beyond P4

`feeder_burst.py GRIDSHED`: 200,000 devices; voters share 2 cores; 2,000 feeder events in 60 s. Two runs.

| | Before | With feeder events |
|---|---|---|
| Syncs served per second | 15,700 | **9–135** in the burst's last 40 s; about 1,000–4,000 afterwards |
| Dispatch, 22 and 52 s after the burst | 1.2–1.3 s | **Over 15 s**, 4 of 4 |
| Its cancel | 0.6–1.0 s | **8.3–18.3 s** |
| Creations refused as "cut off" | | 1,002; 834 |
| P4 violations | | **22; 1** |

`feeder_events.py GRIDSHED` uses the documented sizing: 100,000 devices, 2 dedicated cores per voter.

| | Alone | During the burst | Beside 2,000 running |
|---|---|---|---|
| Dispatch; cancel, s | 0.54; 0.45 | 2.8; 1.5 | 1.6; 1.1 |

That misses the 0.5 s target. A feeder event's first command took 22 s (median) and 37 s (p95). The leader planned about 22 rounds a second of the 200 due, so **each event was controlled every 90 s instead of 10 s**.
With one dedicated core per voter and 832 events created sequentially, dispatch rose only from 0.94 to 1.39 s. Those events bypassed the history, so the SCOPE check was invalid.

**Cause:**
- `RegionControlRpcService.quoteEvent` bounds previews with `ScanLimit`, but not creations. Quotes were 82% and 42% of two voters' JFR samples.
- Each quote and round walks all other events, so a pass is quadratic. `RampBudget.sumOtherPeakWatts` recomputes every `Ramp.getPeakWatts`: 39% of a voter's samples in the burst. At 832 events, `RestRule.<init>` was 22% of the leader's, and `PeriodStore.findUnconfirmedDevices` 12%.
- A third run had the same delays and no violation. That work has nice 0, and `WorkerThread` gives shards nice 11. After the burst, shards got 0.15 of 2 cores.

## 3. Device searches and exports at a region's API starve the gateway

`operator_load.py GRIDSHED 400000 [LOADS]`: voters share 3 cores. Result views were still running during the last three loads of run 1.

| Load | Run 1: dispatch; cancel, s | Run 2 |
|---|---|---|
| None | 1.8; 0.7 | 1.5; 0.9 |
| At the center, in turn: 100 status readers, 16 searches, 8 forecasts, 8 previews, 4 exports | At most 1.7; 1.2 | |
| 4 result views, which took 85 s (median) | 1.6; 1.7 | |
| 2 searching clients per region node | **6.5; 8.3** | **Over 9; 8.2** |
| 1 exporting client per region node | **Over 9; 8.3** | **Over 9; 7.4** |
| Import of 1M devices | 8.7; 2.4 | 3.6; 1.5 |

**Cause:** `ScanThrottle` runs `LocalRegistryReader`'s scans at nice 0. In run 2, `ForkJoinPool` threads took 2.2 of 3 cores, and shards 0.2. Its one permit was here a voter's whole CPU share; larger nodes were not tested.

## 4. A cancel after a full restart misses its 12 s target

| Devices; cores | Nodes ready, s | Cancel, s |
|---|---|---|
| 10,000; 2 | 12 | 13 |
| 100,000; 3 | 9 | 18 |
| 100,000 with 24 h of readings; 2 (`restart.py GRIDSHED`, 2 runs, lag p99 0.8 s) | 15–16 | 23–24 |
| 1M; 3 | 17 | **49**, against 1.6 without a restart |

At 1M, for 20 s after readiness, `meter-survey` used 1.0–1.3 cores, JIT compilation 0.5–0.7, and shards **0.35–0.4**.
`MeterMonitor.surveyMetersIfDue` scans every meter immediately on every voter, at nice 0. At 100,000, `dispatch-survey` and compilation cost more, and renicing `meter-survey` changed nothing (23 s twice).

## 5. The knee: about 400,000 devices per core

`knee.py GRIDSHED N`: voters share one core for 110 s, and two before and after. It exits with 0 at all four sizes.

| Devices per core | Idle cores | Dispatch; cancel, s | Commands confirmed/s | Syncs/s: normal; worst 10 s | 25 s after the second core returns, s |
|---|---|---|---|---|---|
| 200,000 | 0.45 | 3.6; 1.9 | 14,600 | 14,800; 15,600 | 1.3; 1.0 |
| 400,000 | 0.67 | 5.2; 12.2 | 20,500 | 30,600; 4,900 | 1.8; 1.7 |
| 700,000 | Saturated | Over 20; 18.2 | 6,200 | 51,700; 1,900 | 4.0; 2.4 |
| 1,000,000 | Saturated | Over 20; 23.2 | 4,800 | 69,400; 2,300 | 4.4; 4.1 |

The command rate is the mean until p95, or over 20 s if saturated. It falls by three quarters past the knee, but cancels arrive and every run recovers. Shards then get only 0.3–0.5 of the core.
While syncs are dropped, `ProbeResponder` still sends up to 9,900 probe replies a second, and timeouts make `NodeLinks` start 3,000–10,000 handshakes a second.

## 6. Growth: nothing superlinear

Voters share 3 cores; each device has about 35 readings.

| | 100,000 | 1M |
|---|---|---|
| Restart until ready, s | 9 | 17 |
| Control snapshot, MB | 3.9 | 41.7 |
| Live heap: voter; center, MB | 76; 47 | 357; 131 |
| Result, s | 3.8 | 18.7 |
| Payment run, s | 11.8, with CLI start | 45 |

Stored readings took 0.85 bytes each at 1M, which extrapolates to 245 bytes per device-day and voter at 5-minute intervals, without logs.

## Other traffic

`device_storms.py GRIDSHED CASE`:

| Case | Result |
|---|---|
| `reboot 400000` | Cancel 27 s; next dispatch 22 s. Voters and **simulator** were both saturated (lag p99 1.5 s), so this is an upper bound |
| `reboot 15000 1`, all MQTT | Cancel 5.7 s; dispatch 3.5 s. Simulator-limited (lag p99 1.9 s) |
| `opt-out 200000`: one feeder has 80%; half of its curtailed devices opt out in 5 s | Dispatch 1.5 s; cancel 1.3 s; target restored within 13 s |

Not measured: larger MQTT fleets, several regions, and an emergency during a whole payment run.
