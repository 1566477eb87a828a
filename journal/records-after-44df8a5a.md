# Independent records at the end of the round after 44df8a5a

A tester who wrote none of the code recorded clients' requests and devices' commands on real processes, each node in its own network namespace, and checked them with `black-box/` and with checkers of its own.

## At 610c195b

| Run | Nodes; devices | Requests; commands | Faults |
|---|---|---|---|
| `run_load.py --seed 4101 --duration-s 400 --with payments markets webhooks site_loss` | 3 + 2 × 3; 160 | 4,360; 30,884 | 9 kills, 2 pauses, 17 partitions, 5 empty or old disks, 3 restores |
| `run_load.py --seed 4103 --voter-count 6 --zone-count 3 --step-clocks`, with restores | 3 + 6; 100 | 2,379; 10,204 | 2 restores, 5 kills, 2 pauses, 6 partitions, 2 empty or old disks, a clock step |
| Two with changes of members, one with a `cluster.yaml` per node | 3 + 2 × 3; 120 | 8,074; 43,931 | 32 replacements, additions and removals, 20 stops and kills, 11 pauses, 17 partitions |
| Two with steps, scope amends and an approval threshold | 1 or 3, + 3 × 1; 132 | 345; 55,915 | 36 cut-off regions, 7 restores of the center after an archive outage, 13 kills, stops and pauses |

| Promise | Cases | Violations |
|---|---|---|
| P1; P2 | 156,424; 85,012 | 0 |
| P3 | 4,846 | 2, of the checker: reads of a `pending` amend that was later taken back |
| P4; P5; P6 | 56,617; 32,129; 24,617 | 0 |
| P7; P8 | 30,821; 21,598 | 0 |
| P9; P10 | 1,786; 16,087 | 0 |
| Approvals | 17,174 | 0 |
| Payments and premises; markets; the feed | 29,085; 4,011; 3,251 | 0 |
| No answer has status 500 | 15,143 | 4, at [replaced nodes](bugs/replaced-center-node-refuses-event.md) |
| A replaced node stops serving | 17 | 3, the same bug |

Each check covers only a part of its promise. The record has no case for imports' formats, previews, telemetry, sign-on, connectors, OpenADR or the console. The run with six voters has no checks of the ledger.
Twice, a region with one dead voter failed its barriers for some seconds during a replacement, on saturated cores. That is not traced. The tester's three other finds came from reading and directed scripts; no random run showed them.

### Equipment

`black-box/run_equipment.py --seed 731904` had no violation in 9 events, 48 moves, 13 changes of connector, 8 removals, 94 exemptions and 2,984 readings, across chargers and both kinds of cloud.
Nodes were killed, paused or cut off 24 times, and connectors 18 times, and a region was restored. [Seed 1](review-of-checks-after-44df8a5a.md) had none either. Directed tests of the same commit still found four bugs of class A.

### The manual's procedures

`fault-tests/manual_procedures.py` passed whole, once: the upgrade and 17 procedures, with 41 checks in 25 minutes. Directed tests found four bugs of class A in procedures after a second fault.
Never run on real processes: `archive adopt --from-credentials`, the runbook for a round's checksum, and the installation under systemd.

## At 418e0fad

Another tester repeated `run_load.py` with seed 4201, payments, markets, webhooks and the loss of sites: 2 restores, 7 partitions, 6 pauses, 5 kills and stops, and 2 old disks.

| P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 | P10 | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 63,838 | 35,710 | 689 | 36,884 | 10,571 | 849 | 8,364 | 1,882 | 1,329 | 5,485 | 0 |

Other checks reported five violations. One is a tie between two of ERCOT's baseline days, and two match a known false report of market shares. Two nodes were unready after 120 s, on four saturated cores, which is not traced.
`manual_procedures.py` passed whole again. At ae8fe9a1, `check-upgrade.sh` passed from 44df8a5a and each of the four earlier commits.

## At dd5502a8, after the last fix

The authors, and not an independent tester, ran `run_load.py --seed 4301 --duration-s 300 --with payments equipment site_loss`, with 38 faults of nodes and sites, three of them lost sites, and 24 of connectors and clouds. All 126 checks held.

| P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 | P10 |
|---|---|---|---|---|---|---|---|---|---|
| 36,974 | 22,041 | 611 | 19,863 | 12,376 | 901 | 9,324 | 3,557 | 1,440 | 6,163 |

Of the [independent scripts](independent-scripts.md), only the 23 on meter files (at 47b575e0) and the 20 on vendors ran again. All passed; one needed a second run, since we had allowed 10 minutes for its 17.

## New simulation seeds

Of 751 seeds at a6e293d4, ae8fe9a1 and 0a186b5b, three failed: [two changes of home](bugs/home-change-during-draw.md), of which one is fixed, and a [lost notification](bugs/withheld-directive-loses-its-wake-up.md), which is fixed.
Seed 12, which every test run has, [failed](bugs/renewal-starts-declined-curtailment.md) too. A seed takes 5 to 10 s of CPU, and the planned 10,000 were not run; at this rate they would find more.
