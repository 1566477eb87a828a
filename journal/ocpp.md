# Chargers that speak OCPP

## Problem

OCPP is the one protocol by which an owner can point a retail device at Gridshed. It has no sequence number and no delivery deadline. Expiry runs on the charger's wall clock,
and some firmware ignores it. Meters report running totals, and a charger deletes a sample once it is answered. A connector may die at any time, and stores nothing.

## Invariants

1. A profile is written only on an idle connection, from the directive as read at that write. A directive is confirmed only by the result of its own call.
2. On any clock that passed verification, a profile ends before its lease.
3. No profile replaces or [raises](charger-profile-purpose.md) another party's limit. A charger gets 0 A only after a profile has expired on it or its model.
4. Each reading is the difference of two stored registers, and a boundary's first aligned register is final. Any other is flagged as an estimate. A sample is [answered only when what it proves is stored](bugs/charger-samples-acknowledged-and-lost.md).

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Clock | An offset from a triggered sample's round trip: not every charger takes triggers, and the offset changes when it adopts `currentTime` | Any recent timestamp bounds how far the clock is behind. Profiles end a constant 7 s early |
| A backlog or a slow clock? | "A backlog's ages fall." They rise on a slow link, so this first version would have dropped valid samples | A clock is behind once three samples over 20 s have the same age |
| Qualifying a model | A list alone: nobody would get 0 A by default. Probes outside events: a curtailment that nobody ordered | Probes within a curtailment, plus the list. A second stage at 0 A finds chargers that expire a profile and still stay suspended |
| Leaving 0 A | Always two calls: a flash write and a round trip more for every release | One more call only if the charger still reports `SuspendedEVSE` |
| The last register | In the reading's sequence number: atomic, but a query of segments at each connect, and no run compression | A table in the readings log. A load is an entry too, so it needs no barrier and works through a non-voter |
| Naming a command in the history | A `DataTransfer` before each profile: it doubles the round trips that the simulator measures | The message identifier |

### Registers before readings

The first design stored readings, and then only the latest register. It had three defects, which `SampleOrderTest` shows in 100 seeds each:

| Defect | Cause | Failing seeds |
|---|---|---|
| A new aligned sample before the queued ones lost them | One register was a watermark, from which "all earlier ones are stored" was inferred | 100 |
| Readings were off by a few Wh | Any sample within 3 s after a boundary counted as its register, and the first to arrive won | 65 |
| Estimated readings missed the meter's total | After a crash between a reading and its register, the next process interpolated from other samples | 66 |

Now the cell keeps a `RegisterSet` per device: registers, and the periods whose readings are stored. A merge is a union in which the first register of a boundary wins.
A process stores registers, derives readings from the set that the cell returns, and marks their period. Its successor finds an unmarked period and repeats the same readings.
A marked period keeps only its ends, so a device has two registers plus two per gap, and at most 256. An interval costs three requests instead of two.

Rejected: delaying a new sample until the backlog is quiet, which was already a special case for triggered samples and only shortens the window; and deriving readings when a register's entry is applied,
which is atomic but bypasses the proposer's checks of ownership and plausibility.

### Late samples

An estimate was final too, so a sample that came 30 s late was lost. In `SampleOrderTest`, an interval of 600 Wh kept an estimate of 346 Wh, and all 100 seeds failed.

The set now keeps interpolated registers and their neighbors. A late sample waits beside its estimate until every consecutive estimate has one. Then all are replaced, their period becomes incomplete, and the
usual steps store actual readings, which the store already prefers. Replacing one register alone would break the meter's total, because the store keeps the first of two estimates.
A completion names its registers, so one that was derived from a replaced estimate is ignored.

A charger without aligned samples now fills its 256 registers in 21 hours. The first version then estimated each dropped boundary again, in an endless loop of requests.

## What failed

- A ramped release reached the adapter as a shorter curtailment. A probe could start under it, and so restart a curtailment after a cancel. Directives now mark it.
- A full sample buffer dropped its oldest entry, which was the boundary that the charger kept repeating. After 10 hours without a cell, 53 of 120 intervals were stored.
- The test with `ocpp-rpc` also compared intervals before the event with aligned samples, which a charger that is not yet configured does not take. It failed once, and now compares those from the event's start.
- Its next failure was a defect: a triggered sample fell on a boundary, overtook the queued ones, and was stored first, so that they were discarded.
- A constant delay looked like a slow clock. In `mixed-fleet.yaml` on an overloaded machine, 33 of 30,000 chargers were 1 or 2 Wh off. In the five that we read, the last boundary had been answered after 15 to 19 s,
  too early for an estimate to precede it, so it must have been discarded. With a delay of 12 s, `ChargerReadingsTest` lost every reading. The round trip of the connector's own calls now excuses that much of a sample's age.
- An outdated idle status overwrote a measured power with 0.

## Runs

All were on one heavily shared machine.

**`ocpp-rpc` 2.2.1** in strict mode accepts every message of `OcppInteroperabilityTest`, in both versions.

**SAP's charging station simulator 5.2.0** (`bd3fd81aa`) ran six stations of 7.68 kW, in 1.6 over TLS with their passwords, against a center, a region and a connector. Its sources were unchanged; its database library had another version. One station:

| Time | Step | Reported power |
|---|---|---|
| 12:39:02 | An event: 6 A until 12:39:47 | 1,440 W, and 7,680 W at 12:39:48 with no further profile |
| 12:39:48 | 0 A until 12:40:33, and from 12:40:34 for the lease | 0 W |
| 12:42:34 | The cancel | 7,680 W at 12:42:36 |
| 12:44:06 | A second event: 0 A at once, until 12:45:59 | 0 W |
| 12:45:16 | `SIGKILL` for all three servers | 0 W at 12:45:36, delivered later |
| 12:48:36 | It has reconnected to a listener that sends no calls | 7,680 W, as did the other two curtailed stations |

The simulator takes only one sample while offline, so the second of that recovery was not observed. In a first attempt its transaction generator stopped charging at the disconnection; the transactions were then started remotely beforehand.
All three treated stations had estimated readings.

**`scenarios/charger-faults.yaml`**, 4,000 simulated chargers and two connectors: no violation.

| Step | Fault of one connector | Outcome |
|---|---|---|
| Dispatch to 1,861 | Killed | Reach p95 1.31 s, p99 2.79 s |
| Exemption of 46 | Cut off for 70 s | `pending` until 1.7 s after the repair |
| Cancel of 2,555 | Paused until 20 s after it | Reach p95 21.6 s |
| Result | All of these, a lost leader and 2,000 reboots | 949.6 kWh against a true 931.8; coverage 100% |

Without `qualified_models`, that run's target of 8 MW was met only after 190 s, with 6.6 MW at first: the chargers stayed at 6 A, and the reboots ended the first probes.
Its history first failed P2, because one directive can become several profiles. For equipment, P2 now compares only the event.

With [handovers](connector-link.md#a-paused-or-cut-off-process), the exemption was acknowledged 16 and 17 s after the cut in two runs, where it had waited for the repair. In the second, the pause lasted 100 s, and the cancel's
p95 was 31 s (p99 33 s). The first had 1.6 s only because the cut had emptied the process that was then paused; the scenario now moves chargers back. Neither had a violation.

Another run had 1,800 chargers among 6,000 devices, with 3% for each quirk but the two that outlast an expiry. It had no violation. Its result of 361.4 kWh (95% interval 334.6 to 389.0) was 7.9% above the truth.
The live measurement was high by as much, while the fleet's summed power fell by the true shed, which suggests the draw of the control group. No other seed was run.

## Open

- Qualification is [per machine](bugs/model-qualification-forgotten.md), although a [running pause survives a restart](bugs/restart-ends-qualified-pause.md).
- The session is deterministic and has its own test with random faults, but is not part of the whole system's simulation.
