# A charger's samples were acknowledged and lost

**Found by** an independent test of the connectors, in three ways.

| Trigger | Missing | Cause |
|---|---|---|
| Clock samples are stamped 0.4 s before the boundary, as libocpp does | 33 of 96 intervals of a backlog; all 24 after a reconnect | Only a time after the boundary was aligned. Any other sample was answered at once, and kept among 1,024 in memory until 30 s after the backlog |
| Clock samples name the whole charger | 29 of 96 | They were compared only with a current sample of the outlet, which waited behind them |
| A long outage of the cell | 3 of 3 | The bounds of region time widened, and a sample beyond the nearer bound counted as a wrong clock |

**Invariant.** A sample is answered only when the registers that it proves are stored. It is discarded only on proof: of a wrong clock by the farther bound, or of another meter.

**Fix.** A clock sample near a boundary is that boundary's register, or its estimate. Within a backlog, a boundary is estimated as soon as a sample is 30 s past it, and that sample's answer waits for the commit.
`StationSamples` compares the whole charger's register with the nearest known one of the outlet, stored or not. `ChargerClock` tests each side against its farther bound.
An aligned sample that arrived while the estimate of its boundary was being stored was dropped too; we found that by reading.

**Cost.** A backlog without clock samples takes three commits per interval while it drains. Periodic samples that overtake their clock samples give estimates that are then replaced.

**Remains.** A sample of the whole charger is only in memory while no register of the outlet can vouch for it, as on a first connection.
Withholding its answer would block the outlet's sample behind it, and trusting it would pay for a home's meter.

**Tests.** `ChargerReadingsTest.storesABacklogBeforeItIsAcknowledged` and `blamesNoChargerForTheUncertaintyOfRegionTime`; `ScriptedChargerTest.storesAClockSampleNearItsBoundaryBeforeItIsAcknowledged` and `storesTheEstimatesOfALongBacklogBeforeItsLastSampleIsAcknowledged`.
