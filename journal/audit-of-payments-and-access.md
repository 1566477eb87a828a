# Audit of payments, premises meters and access

An author of none of this code listed its promises, ran real processes under faults, and compared the clients' records with them. Each row is one run, on one machine.

## Payments and premises meters

Nine voters, and 6,000 simulated devices in 3,997 homes, at 58411eaf. The test wrote the meter files, 263,802 readings each, so it knew the true shed.
Faults: SIGKILL of a voter and SIGSTOP of another during events, SIGKILL of a whole region during an import, and the loss of all disks of a region, and of the center, directly after an acknowledgement.

| Promise | Violations | Cases |
|---|---|---|
| A row has the home of its event | **510** | 5,469 |
| A home is in one arm | 0 | 1,067 |
| The same, in an event with enrollments, changes of home and ended opt-outs | 0 | 1,119 |
| Stored readings equal the file: after the kill, the region's restore, a repeated correction and a reverted one | 0 | 4 × 160 homes |
| A repeated import counts nothing | 0 | 263,802 |
| Billing exports are identical after the center's restore, and the next run is empty | 0 | 11 and 1 |
| `payment_id` is unique; no account's sum is negative | 0 | 9,184; 4,094 |
| A backdated change of occupant leaves the former one nothing | 0 | 79 |
| A home's earnings equal its bills | 0 | 200 |
| `customer_app` neither reads nor removes an exemption, and undoes its own opt-out | 0 | 10 requests |

The premises result was 7,007 Wh for a true 7,140, and 21,299 for 21,420 after a revision. A premises export passed `results audit`. A feed cursor from before both restores returned the five later changes, in order.

A repetition at 188dd147 omitted the audit, `customer_app` and finding 2. All 5,469 rows had the right home, and an independent computation matched 7,454 ledger lines and 3,727 billing rows to the cent.
Only finding 3 was new.

## Commands and access

`black-box/run_load.py` held all 77 checks twice: seed 1701 at 58411eaf with 33 faults, and seed 1702 at 188dd147 with 26 faults and a non-voter per region.

`fault-tests/secret_upgrade.py` ran from f5ea7f3c to d8fa9683, with 32 MQTT devices and each node on its own bundle. It has moves, key rotations, `rotate-all`, `retire-token`, and restores of a region and the center.

| Promise | Violations | Cases |
|---|---|---|
| An installed key synchronizes, and is the exported one | 0 | 232 |
| A revoked key gets no state from any region | 0 | 204 |
| Every node refuses a retired token | 0 | 5 |
| No device curtails before the approval, through a failover and a restore | 0 | 32 |
| One's own request, or a rejected one, cannot be approved | 0 | 2 |
| Concurrent small events count in the sum, while a center node is paused | 0 | 12 |

`scenarios/charger-faults.yaml` with 600 chargers and seed 17, at d8fa9683, had no violation. It verified 137.6 kWh (102.6 to 172.6) for a true 123.3.

## Findings

1. **A control's credit went to its device's later home or program.** After an event and before its first result, imports changed the home of 600 devices and the program of 600.
   Only curtailed devices kept their earlier record, so 510 rows named the new home, and the ledger paid it. 8f58116f fixes that.
2. **A home with devices in two regions is credited twice from its meter.** Each region gives it a premises row for the whole meter, and the ledger adds them.
   156 homes that both regions treated averaged 43.3 Wh; other treated homes with the same readings, 25.8 Wh. This is [fixed](premises-meters.md#homes-in-several-regions).
   That event's total was 82.6 kWh (80.4 to 84.7) for a true 88.4. The cause was [treated homes among the other region's controls](bugs/two-region-homes-lower-premises-total.md).
3. **After that fix, a change of home during an event can put a home's rows in both arms:** 10 of the 108 affected homes with several rows, and none of 963 others.
   Probably a later round draws the device with its new home, while its row names the old one. The cause was [another](home-arms.md#changes-of-home), and is fixed.
4. Not a violation: an event has one source at a time, so a correction does not reach the programs of the other source until the source changes back. Every run lists that as an omission. [A fix failed](bugs/correction-reaches-one-source.md).
5. Not traced: with 238 treated homes of identical shed and almost no noise, the 95% interval was ±37%, and it widened with the shed.

## Review of changed checks

- **bad69c50.** Both new tests fail on the previous checker, and the other 69 of their classes pass.
- **efb12c02.** Seed 5460338 is a bug of the checker. At 3b7c496a the gap starts at 418.4 s, the restore window is 88 s, and the device returns at 492.3 s. The checker's patch alone makes it pass.
  But the new check was weaker: any request for a gap excused an unpaid interval, also a refused or withdrawn one. `ResultGaps` now also requires that the region had the gap in force during the interval.
  The auditor wrote that change, so it has had no independent review.
- The other removed assertions up to d5e6a523 were listed by a text search, and the diffs of 16 files read. None of those weakens a check. `LoginTest` follows the documented new answer to an unknown device.

## Not tested

Single sign-on, webhooks, market exports, meter formats other than long CSV, overlapping events on premises meters, what a region's files can derive, and the new import, restart and partition paths at scale.
