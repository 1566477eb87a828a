# Devices held a cancelled event for over 60 s after every node had restarted (open)

**Found by** the [final audit](final-audit.md), at 5M devices and be5a727: 0.5% of the online devices, and the slowest for 101 s.

**By reading.** Those runs predate [release tokens](release-token.md), with which a restarted node releases a device in its first answer, and the answers to requests
that arrive during a start. What is left: a sync in a session that the node has lost joins the routine queue, like those of all uncurtailed devices. A saturated node serves the newest
of that queue and drops the rest, and a curtailed device asks again every 5 s. Its wait then has a geometric tail. That is a candidate, and was not measured.

**Runs.** `scenarios/cell-restart.yaml`, with four servers and the simulator on the same three cores of a busy machine, once each. Times count from the restart.

| Devices | Cancel acknowledged | Slowest online device | `history check` |
|---|---|---|---|
| 100,000 | 17 s | 37 s | No violation |
| 300,000 | 29 s | 21,257 of about 75,000 were not released after 94 s | 17,201 violations of P4 |

The second run was saturated long before the restart: the first dispatch had a p95 of 44 s, the simulator lagged by 15 s at its p99, and the nodes answered under a tenth of the datagrams.
It does not tell the servers from the simulator. It does show that releases have no time bound on saturated processors.

**Not tried.** Giving priority to the requests of devices whose newest command is a release. After a restart a node knows no confirmation, so that is every device that was ever curtailed,
and the effect could not be measured on these cores.

**To repeat it,** run `./gridshed scenario run scenarios/cell-restart.yaml --output DIR --device-count N --set duration_s=200`. The cancel's `slowest_applied_s` in `report.json` is the slowest online device.
