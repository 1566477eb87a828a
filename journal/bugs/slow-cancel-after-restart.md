# Devices held a cancelled event for over 60 s after every node had restarted

**Found by** the [final audit](../final-audit.md), at 5M devices and be5a727: 0.5% of the online devices, and the slowest for 101 s.

**Reproduction.** `scenarios/cell-restart.yaml` with 5M devices in one cell of three nodes, on an idle 32-core machine, at 3f2db61b, once. The cancel was acknowledged 8.9 s after
the restart. The slowest of 1,238,864 online devices was released after 70.5 s, and the p99 after 40.9 s. The history had no violation.

**Evidence.** In a quarter of the device logs, release tokens ended practically every curtailment, so each device needed one answer. These were still curtailed:

| Seconds after the restart | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
|---|---|---|---|---|---|---|---|---|---|
| Of 309,857 | 218,177 | 82,960 | 55,247 | 29,663 | 7,775 | 1,820 | 409 | 114 | 7 |

A device asks every 5 s and the links lose 10% of the exchanges, so the count should have fallen about tenfold every 5 s. It fell to between a quarter and two thirds. The first node used over
5 cores for a minute, against 2 when idle, while the fleet opened its sessions again. The simulator dropped no datagram, and lagged by 0.6 s at its p99.

**Cause.** The server. A sync in a session that the node had lost joined the routine queue, with those of 3.5M uncurtailed devices. A saturated node drops most of that queue, and each answer to an
uncurtailed device caused a handshake, which has 32 times the weight.

**Fix.** The requests of a device that has not confirmed its command, and may hold a lease, precede all routine requests. We had [rejected that](../retry-collapse.md) because a restarted node knows no confirmation.
The device's last release time bounds the group to those that were curtailed in the last 15 minutes. They share the routine class's weight: in the class of handshakes, their heartbeats could take up to a third
of the budget from an ordinary cancel's pushes.

**Effect.** `simulate-capacity power-loss --set scale=200 --set node_count=3 --set device_count=4750000 --set shard_cores=5 --set link_packets_per_s=600000`, one seed, in seconds from the return of power.
The model has no answers to the requests of a start, and its nodes need 10 s to start.

| | Cancel confirmed: p95 | p99 | Slowest | Every device has its state, p95 |
|---|---|---|---|---|
| 3f2db61b | 42.4 | 47.9 | 54.0 | 72.5 |
| Fixed | 36.3 | 40.5 | 47.9 | 72.8 |

The reproduction was then repeated at 551ef09e, once, and had no violation. Times count from the restart; the control log had its quorum after 7.2 s.

| | Cancel acknowledged | Reach p95 | p99 | Slowest online device |
|---|---|---|---|---|
| 3f2db61b | 8.9 | 32.2 | 41.0 | 70.5 |
| 551ef09e | 8.0 | 26.1 | 30.9 | 65.6 |

The slowest device was thus released 58.4 s after the quorum's return, which is only just under 60 s. We did not trace it. The slowest device of the event's dispatch, without any fault, needed 40 s on these links.

**Cost.** Two more table reads per request, which were not measured. A node that cannot even read its socket still drops requests of every class: with four servers, the simulator and
300,000 devices on three busy cores, the code before the fix left 21,257 devices curtailed after 94 s, with 17,201 violations of P4. That run was saturated long before the restart.

**Test.** `OverloadTest.answersADeviceWithACancelledCurtailmentBeforeRoutineRequestsAfterARestart`.

**To repeat it,** run `./gridshed scenario run scenarios/cell-restart.yaml --output DIR --device-count N --set duration_s=200`. The cancel's `slowest_applied_s` in `report.json` is the slowest online device.
