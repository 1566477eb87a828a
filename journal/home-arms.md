# A home is in one arm

## Problem

Events drew single devices, so 280 of 724 treated homes in one run also held a control, and a revenue meter could measure neither arm.
Results also counted the members of a vendor's group as independent samples.

**Invariant:** no result or live estimate has a control in a home that its event treats, and within a stratum every device has the same chance of selection.
Grouped devices and sites of over 32 devices are outside the first half: their draws are independent of the home's, and premises results stratify by them.
`ArmChecker` tests it in the deterministic simulation.

## Variance

A unit's residuals are added before they are squared, with the leverage of the whole unit. Rows name the unit by its first and last index, so a pass closes a unit at its last page and keeps only open ones in memory.
In `UnitVarianceTest`, independent samples covered zero in 46, 98 and 142 of 200 events. With units, all three are between 182 and 198.

Nodes observe devices by a hash of the device, so a home is split between them. Each node sums the covariance of the pairs that it holds, and the leader scales by the number of all pairs.

## Selection

Only the last option was built.

| Option | Assessment |
|---|---|
| A home as a vendor's group | One exempt or offline device would exclude its siblings, and a stratum would mix types, which the settling model cannot describe |
| One rank per home, with the old strata | Each stratum has its own boundary, so homes between two boundaries are split |
| Connected components of homes and groups | Homes link the groups of different vendors into one component |
| A block per exact mix | 15 mixes with their own holdouts cost capacity in small fleets |
| Up to 8 blocks, each with a stratum per type | The controller and the verifier keep their strata, and only the draw and the supply curve know blocks |

Late devices join their home's earlier block, where the lowest ranks, which are those of treated homes, are taken first. Until then they are in neither arm.

`FirstRoundBenchmark 1250000`, minimum of five events in one run each, on a busy machine:

| Rank keys | Devices per home | Plan, ms | Compact | Verify | Background survey | Entry, bytes |
|---|---|---|---|---|---|---|
| The index (before) | 1 | 23 | 15 | 12 | 140 | 1,465 |
| Looked up in the registry and the table's blocks | 1 | 58 | 34 | 26 | 142 | 1,465 |
| One array | 1 | 20 | 13 | 8 | 116 | 1,465 |
| One array | 1.5 | 30 | 18 | 11 | 296 | 2,967 |

The guess that three column reads per rank would cost 4 ms was wrong. The keys take 4 bytes per device in the candidate table, in a snapshot and in each large survey.

## Changes of home

Rows named the home that a device had in the event, but the test for a treated home read the present registry. After an import, a treated device's former siblings became controls, and its new ones lost their rows.
The audit's guess, a later round's draw, was not needed to reproduce it. Rows and arms now use the same records: those at the event's begin, or at the device's survey if that is later. `ArmChecker` no longer skips devices that changed their home.

An import used to copy a device's record for each event of the last 30 days, which it had to load. It now stores one earlier record per change, under the device and log index, and reads no sealed event.
The records stay on disk for good, so a premises restatement after 30 days keeps its homes too. A result reads them with one seek per page. Units for the variance and the live estimate still follow the present homes.

## Premises results

The source is part of a version's method, in the event's one chain. A second chain would have needed its own collection, restatement and recovery.
The verifier runs unchanged on a row per home, on the meters' grid.

The [closed-loop runs](earlier-measurements.md#results-against-the-simulators-truth) have 1.5 devices per home, 0.8 kW of other load, solar on a fifth of the homes, 900 s meters and no baseline days.
Their first seeds are 9200001, 9100001 and 9400001. The goal of a 5% margin was missed by the 16-minute event, even with 300,000 devices.
The one-hour event was added after that, and its fleet was sized from a margin of 7.2% at 60,000 devices. Baseline days or a pre-event covariate may narrow the margin; neither was tried.

At a358df18, `one_hour physical 15000 900` with the premises source covered the truth in 98 of 100 new seeds from 20240001, with a bias of -0.5% ± 0.8 and a margin of 16%.
A repetition at 135,000 devices, where the margin is below 5%, did not finish on the shared machine.

`PlaceboStudy` on the 17 Ausgrid and 22 SGSC homes, without repeating any, covered zero in 91.5-96.2% of 2,000 randomizations, with 4 or half of the homes as controls, with and without added solar.
The skewness factor was calibrated on the same data sets.

## Control

`FieldStudy field 100000 11 14`, four seeds:

| Devices per home | Minutes within 2% | Within 5% | Highest peak | Selected devices | Sampling margin |
|---|---|---|---|---|---|
| 1 | 100 of 120 | 118 | 105.5% | 9.0% | 2.7% |
| 1.5 (`homes`) | 94 of 120 | 120 | 103.6% | 10.6% | 2.8% |

A home brings its low-yield devices along, so the same target commands a sixth more devices.
