# Fault audit at 5M devices

## Problem

The [first audit](fault-audit.md) had 100,000 devices. Since then came heartbeats without replies, withdrawn commands, barriers from a
bare majority, earlier elections, non-voters without a readings log, compressed entries and the store of runs. A model that had written
none of the code recorded what operators and devices sent and received at 5M devices while nodes failed.

**Result: no stale or forbidden command, no lost request or reading, and no changed result. `history check` failed two of three runs, though.**
After a power loss on every node, some devices that were online for 60 s had not been sent their cancel. A fix reduced that, but did not end it (finding 1).

## Setup

The 17 servers had one 4-core virtual machine each: three voters per site, and a non-voter in north and in south. That is 380,000 to
450,000 devices per node in the two large regions. Eight machines with 36 cores ran the
fleet. Links lose 5% each way, and a device makes a reading every minute.

A power loss was a `SIGSTOP` at the scheduled instant, followed by a cut that drops unsynced writes. `server-faults.jsonl` was written from
the schedule. The injection and the second checker depend on those machines, and are not in the repository.

| Run | Production code | Seed | Schedule |
|---|---|---|---|
| 1 | e4ccb53 | 7101 | A |
| 2 | eec9cec | 9317 | B: `scenarios/racing-faults.yaml` |
| 3 | 6d28728 | 7101 | A |

Runs 2 and 3 used a build of e422ba8 with the one or two files that had changed since then recompiled. In run 3 one of the eight fleet machines
was lost, at an unknown time after the start. Its devices are missing from the history, and the load may have been an eighth lower.

| Fault | It races | A: second, site | B: second, site |
|---|---|---|---|
| A leader loses power | The first round of over 1M devices | 10.6, north | 8.9, south, empty disk |
| A leader pauses for 15 or 18 s | A cancel and exemptions | 40.9, south | 44.05, east |
| The center's leader loses power | An amend | 60.06, empty disk | 66.12 |
| A region is cut off from the center for two minutes | A new event, two amends | 80, east | 86, north |
| Its leader loses power, and returns on an empty disk | An exemption at its own API | 100.05 | 108.2 |
| A whole cell loses power | A backlog of 3 hours, an amend, exemptions | 150.15, north | 144.3, south |
| A leader is cut off from its peers, but not from devices | A cancel at its region's API | 181, west | 176, west |
| The whole center loses power | An amend, a result request | 220.06 | 215.3 |
| **Every node loses power at one instant**, for 16 s | An amend to 1.4M devices and its cancel | 261.45, before the response | 257, 0.5 s after it |
| A one-way partition from the center | | 312, west | 338, east |
| A voter loses power, and returns on an empty disk | A result request | 352, north | 367, east |
| A voter loses power | A restatement | 411, east | |

Both schedules also have reboots, local opt-outs, resent and conflicting readings, duplicated commands that arrive late, replayed requests,
and late readings that restate a result. B moves 895 curtailed devices. In A the last event was refused, since no region had recovered yet.

## Promises and checks

The second checker was written from [the promises](../docs/guarantees.md) and the history's format. Its client also read events, version
lists and pages of rows from each node separately, about once a second. Cells are cases, with failures in bold.

| Promise | Second checker | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| P1 | Applied sequence numbers never fall | 9,835,672 | 10,467,371 | 8,638,206 |
| P2 | A number has one content; a term has one leader | 100,630,524 | 103,868,355 | 90,129,388 |
| P3 | Every node shows each change that was acknowledged before the read | 34,767 | 36,076 | 36,971 |
| P4 | No curtailment answers a later request, is pushed after 1 s, or is applied after 10 s | 15,229,603 | 17,506,045 | 13,860,108 |
| P4 | No online device is curtailed at the end | 1,947,605, **5** | 2,236,632 | 1,699,532 |
| P5 | A curtailment ends by its expiry, with no tolerance | 2,002,498 | 2,282,635, **17,990** | 1,747,040 |
| P5 | An expiry is within 15 minutes and the hard end | 15,229,603 | 18,219,958, **1** | 13,860,108, **4** |
| P6 | No curtailment is sent or applied after an exemption, or applied during an opt-out | 3,027,785 | 3,438,769 | 2,669,737 |
| P7 | Acknowledged readings are in the evidence once, with their energy: a quarter of the pages, controls included | 8,349,554 | 8,061,459 | not run |
| P8 | A list never shrinks; a hash, a chain and a page never change | 11,998 | 11,320 | 14,198 |
| P9 | Longest gap between rounds of the cut-off region | 11 s | 11 s | 11 s |
| P10 | Only accepted events and regions have commands | 15,229,603 | 18,219,958 | 13,860,108 |

| `history check` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| P4 violations | **4** | **2** | 0 |
| Violations of the other promises | 0 | 0 | 0 |
| Cancel across the power loss: p95 and p99 from its first send | 112 s, 132 s | 95 s, 109 s | not computed |
| Worst scheduling lag of a simulator: p99, maximum | 7.8 s, 13.6 s | 8.5 s, 15.5 s | 14.7 s, 25.0 s |

The checkers take the longest lag as their tolerance for P4, P5 and P6. At this lag only the second checker tests those bounds closely.

## Findings

### 1. A cancel takes up to two minutes to arrive after a power loss on every node (open)

In run 1, 37,022 of 1.05M curtailed devices were online for 60 s after the acknowledgement and still held the event, and 5 held it
at the end, 131 s after. Ten of 343 exempt devices likewise waited over 60 s for their release. `history check` reports only a device
that was sent nothing before its link went down or the run ended, so its count is a small sample of these. With the fix, the same schedule
(run 3) had 5,326 of 843,000, the longest at 87 s, and no late exempt device. In run 2 the acknowledgement preceded the outage, so the 60 s count
from the return of power: 242,612 of 1.24M curtailed devices and 2 of 273 exempt ones exceeded them, the longest at 137 s. Every reply that a device
did get was right, which is all that P4 states, but the checker's limit is the intended one. There are three causes.

| Cause | Evidence | State |
|---|---|---|
| A curtailed device backed off to 20-25 s like an idle one, and needs up to three exchanges in a row after a restart. | The smallest region's releases were spread over 50 s. | Fixed in eec9cec: 5 s while curtailed. In run 2, 96% of the releases that its online devices still lacked fell within 20 s. `CoapSessionsTest.takesAReleaseSoonAfterAnOutageOfEveryNode` fails without it. |
| A cell had a leader only 28 to 48 s after power returned, while its devices retried. The checker allows 30 s. | Both devices of run 2 had 46 s of service in their 60 s. | See [the restart of a cell](cell-restart.md) |
| 4.75M devices open two sessions each at once, and curtailed ones have no priority. | In run 1 the servers' sockets dropped 28M datagrams. Most simulators saturated too, and the lagging ones' devices were released last. | Open |

The guess that the backoff was the whole cause was wrong. Not tried: serving the handshakes of devices with an unconfirmed release first,
deferring the standby's handshake while the primary works, and this schedule on larger nodes. The checker and the schedule were left as they are.

### 2. Smaller observations

- The 17,990 late expiries of run 2, by up to 11.5 s, were all on the three simulators with a p99 lag above 4 s. On the other five, all 129,000
  curtailments of that event ended at least 0.6 s early. The four examined expiries beyond 15 minutes were so by up to 60 ms, about the agreement of the machines' clocks.
- A result request that met the center's power loss, and then that of every node, returned after 150 s in run 1 and 197 s in run 2.
- A cell's readings log had a leader up to 91 s after power returned.
- The long event verified 1.1% below the truth in runs 1 and 2. Events of about 20 s, with one-minute readings in whole watt-hours, were off by -5% to +17%.
  [Rounding](short-event-bias.md) gives errors of that size, and has since been fixed.

Not tested here: five voters, old, full or corrupt disks, clock steps, MQTT, and a cut longer than a lease. The committed scenario has not
been run with the runner's own fault injection on one machine.
