# A returning device's release waited behind another event's pushes

**Found by** a run of [one region of 5M devices](../overload-collapse.md#one-region-of-5m-devices). Two devices had missed a cancel, returned during an event of 3.4M others, and were released after 61 and 67 s.

**Cause,** as the capacity model shows it. Once a release's pushes are over, only the reply to a sync delivers it. While other pushes waited, such a sync had a weight of 1 against their 32 or 64,
and shared its queue with every device that had not yet confirmed the large event. The run did not record which queue dropped those two devices' requests.

**Options.** `simulate-capacity return-in-event`, with 4.75M devices, `scale=500`, six nodes of one shard core and links of 600,000 packets a second. Its cancel is about as slow as the run's. Times are in seconds.

| Requests with a weight of 32 | Seeds | Return to release: p95; slowest | The event's p95 | The cancel's p95; with two cores |
|---|---|---|---|---|
| None | 12 | 20 to 22; 29 to 47 | 14 to 29 | 19 to 20; 4.4 |
| Of every device with an unconfirmed command | 1 | 9.4; 36 | 29, against 17 | 19; 5.0 |
| Of every device whose curtailment should have ended | 4 | 9.7 to 12; 22 to 28 | 15 to 23 | 19 to 20; 5.3 |
| **Of those for which that was 30 s ago** | 11 | 9.2 to 11; 16 to 29 | 14 to 25 | 19 to 21; 4.3 |

The two wider classes spend the budget on replies to devices whose push is already queued.

**Fix.** The last row, as a traffic class of its own.

**Cost.** In eight seeds, the slowest release of a device that was online at the large cancel took 32 to 41 s instead of 30 to 34 s. We first took the slowest confirmation for that figure, and were alarmed at 71 s to never, against 48 to 84 s.
But that includes devices that the event never reached, and lost confirmations. `cancel-in-storm` and `power-loss` did not change beyond their noise.

**Not fixed.** No order of service helps if the nodes cannot read what arrives, or the devices' simulator is the bottleneck: with `fleet_cores=6` the slowest return took about 90 s without a weight and with either of the wider classes.

**Test.** `CapacityExperimentTest.releasesReturningDevicesAheadOfALargeEventsPushes`.
