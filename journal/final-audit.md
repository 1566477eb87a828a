# Fault audit at 5M devices

## Problem

The [first audit](fault-audit.md) had 100,000 devices. Since then came heartbeats without replies, withdrawn commands, barriers from a
bare majority, earlier elections, non-voters without a readings log, compressed entries and the store of runs. A model that had written
none of the code recorded what operators and devices sent and received at 5M devices while nodes failed. After the fixes that followed,
another such model did so again, with a new checker and a new schedule.

**No checked run had a stale or forbidden command, a lost request or reading, or a changed result. The weak point is how long a cancel takes after a
power loss on every node.**

| Runs | Machines | `history check` | Online devices that held a cancelled event 60 s after power returned |
|---|---|---|---|
| [1 to 3](#runs-1-to-3-separate-machines), before the fixes | One per node | Failed P4 in two | 20% in run 2, the longest for 137 s |
| [4 and 5](#runs-4-and-5-one-machine), at be5a727 | One for all | 0 violations | **0.5% and 0.6%**, the longest for 101 s and 81 s |

Runs 1 to 3 have not been repeated on separate machines, and only they dropped unsynced writes.

## Runs 1 to 3: separate machines

### Setup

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

### Promises and checks

The second checker was written from [the promises](../docs/reference/guarantees.md) and the history's format. Its client also read events, version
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

### Findings

#### 1. A cancel takes up to two minutes to arrive after a power loss on every node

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
| 4.75M devices open two sessions each at once, and curtailed ones have no priority. | In run 1 the servers' sockets dropped 28M datagrams. Most simulators saturated too, and the lagging ones' devices were released last. | [Reduced](retry-collapse.md); finding 3 has what remains |

The guess that the backoff was the whole cause was wrong. Not tried at the time: serving the handshakes of devices with an unconfirmed release first,
deferring the standby's handshake while the primary works, and this schedule on larger nodes. The checker and the schedule were left as they are.

#### 2. Smaller observations

- The 17,990 late expiries of run 2, by up to 11.5 s, were all on the three simulators with a p99 lag above 4 s. On the other five, all 129,000
  curtailments of that event ended at least 0.6 s early. The four examined expiries beyond 15 minutes were so by up to 60 ms, about the agreement of the machines' clocks.
- A result request that met the center's power loss, and then that of every node, returned after 150 s in run 1 and 197 s in run 2.
- A cell's readings log had a leader up to 91 s after power returned.
- The long event verified 1.1% below the truth in runs 1 and 2. Events of about 20 s, with one-minute readings in whole watt-hours, were off by -5% to +17%.
  [Rounding](short-event-bias.md) gives errors of that size, and has since been fixed.

Not tested in these runs: five voters, old, full or corrupt disks, clock steps, MQTT, and a cut longer than a lease.

## Runs 4 and 5: one machine

### Setup

One 32-vCPU virtual machine ran every server and the fleet, with `./gridshed scenario run FILE --output DIR` and the runner's own fault injection.
Each schedule has one checked run at be5a727. Links lose 5% each way.

| Run | Scenario | Seed | Servers | Readings | Simulator's lag: p99, maximum |
|---|---|---|---|---|---|
| 4 | `racing-faults.yaml`, which is schedule B | 9317 | 19 | 60 s | 2.5 s, 14.4 s |
| 5 | `stale-nodes.yaml`, which is new | 52817 | 15 | 120 s | 3.1 s, 11.2 s |

| Second | Fault in run 5 | It races |
|---|---|---|
| 8 | One south voter's clock steps back 30 minutes, and stays there | Everything after it |
| 11 | 8% of the fleet returns within 6 s, and north's leader pauses for 12 s | A first round of 1.21M devices |
| 24 | South's leader pauses for 14 s. A tenth of the event's devices get 12 s of messages in reverse order | A cancel |
| 42 | East's leader loses power, and returns on an old disk | An exemption |
| 58 | The center's leader steps 2 hours ahead, loses power, and returns on an old disk | An amend |
| 78 | West is cut off for 70 s. Its leader loses power, and returns on an old disk | A new event, an amend, an exemption at its own API |
| 80 | Every clock in north steps 20 minutes ahead, and back a minute later | Running leases |
| 89.5 | A fifth of the curtailed devices return within 3 s, and 3% reboot | An amend that releases 639,000 devices |
| 118 | All of east pauses for 13 s | An exemption |
| 195 | **Every node loses power** for 12 s. Two return on old disks. 5% of the curtailed devices reconnect meanwhile, with a backlog | An amend, and a cancel of 1.41M devices before its response |

That cancel was acknowledged 21 s after power returned. No node sent its curtailment to a request made after power returned.

By mistake a second copy of run 5 was started 3 minutes earlier on the same machine. **That copy was aborted, and its history was never checked.** With two fleets on
the machine it was still overloaded 165 s after its power returned, and had returned no result. It also slowed the connection of run 5's fleet to 8 minutes. It was
stopped before run 5's time 0.

### Promises and checks

The third checker was written from the promises and the history's format. It has 42 checks and takes about a minute for 95M rows on 8 cores. Unlike
`history check`, it allows nothing for the simulator's lag or for a restart, and it asks when a device applied its release, not whether one was sent. Each check failed
on at least one of 23 corruptions of a small history. It also fails the same `racing-faults` at 8730397. It is a C++ program and a Python script, and is not in the repository.

Cells are cases, with failures in bold.

| Promise | Third checker | Run 4 | Run 5 |
|---|---|---|---|
| P1 | Applied numbers never fall | 10,603,495 | 9,581,247 |
| P1 | A curtailment starts under the newest command | 2,342,815 | 2,390,358 |
| P2 | A number has one content | 78,552,174 | 77,667,099 |
| P3 | Rounds are consecutive and use every acknowledged revision; none follows a cancel | 133 | 91 |
| P3 | A replay keeps its outcome; a later amend has a higher revision | 8 | 7 |
| P4 | No curtailment answers a later request, is pushed after 1 s, or is applied after 10 s | 16,910,434 | 13,007,222 |
| P4 | An online device applies the cancel within 60 s of the acknowledgement or of the return of power, whichever is later | 1,228,506, **5,865** | 1,262,964 |
| P4 | No device that has been online for 60 s holds it at the end | 2,306,133 | 2,367,422 |
| P5 | A curtailment ends by its expiry | 2,342,815 | 2,390,358 |
| P5 | An expiry is within 15 minutes and the hard end | 17,377,989, **1** by 2 ms | 13,007,222 |
| P6 | No curtailment is sent or applied after an exemption | 164,479 | 58,039 |
| P6 | None starts on an exempt or opted-out device | 2,342,815 | 2,390,358 |
| P6 | An online device that was still curtailed at the acknowledgement is released within 60 s | 577 | 8 |
| P7 | A device has one row, with at most one reading per interval | 2,145,867 | 279,095 |
| P7 | A row has every reading that was acknowledged before the request | 2,082,631 | 278,900 |
| P7 | Its energy is the device's: exactly, or else within the bounds that the history gives | 1,132,406 and 898,921 | 266,523 and 11,764 |
| P8 | Signatures, hashes and chains hold, and a version reads the same again | 52 | 35 |
| P8 | Rows sum to the signed total, and are those of the rounds' devices | 6 | 4 |
| P9 | Longest gap between rounds of the cut-off region | 10.2 s | 10.7 s |
| P10 | A new event is refused during the cut | 1 | 1 |
| P10 | A command belongs to an accepted event, region and round | 17,377,989 | 13,007,222 |

### Findings

#### 3. About 0.5% of the devices still wait over 60 s for a cancel after a power loss on every node ([traced since](bugs/slow-cancel-after-restart.md))

| From the return of power | `racing-faults` at 8730397 | Run 4 | Run 5 |
|---|---|---|---|
| Every control log ready | not measured | 13 to 20 s | 12 to 15 s |
| Cancel applied: p95, p99, maximum | 137 s, 171 s, 219 s | 43 s, 57 s, 101 s | 50 s, 58 s, 81 s |
| Online devices over 60 s | 404,185 of 1.02M | 5,865 of 1.19M | 8,321 of 1.31M |
| P4 violations in `history check` | 341 | 0 | 0 |

The first column counts from the acknowledgement, which came 47 s after power returned. Run 4's figures include the devices that were released before the outage, over
half of all. Counted from its acknowledgement, run 5's longest wait was 59 s, so it passes the check narrowly.

P4 sets no time limit, and every reply was right. `history check` passes because it allows 30 s after a restart, and reports only a device that was sent nothing by the end
of its time online. The slowest device of run 4 got no reply with a command for 101 s. The history cannot tell whether its requests were lost, dropped or waiting in the saturated simulator.
One candidate, not measured: a device's first request to a restarted node names an unknown session, so it joins the routine queue and waits behind urgent handshakes.

#### 4. A curtailed device backed off to 20 s again (fixed)

A review of the commits after 8730397 found that 29530b8 had undone the fix of finding 1 for three kinds of device. These are the longest times
to a release after 60 outages of 30 to 90 s, in simulated time and without loss. 482de5a restored the limit, and added `takesAReleaseAsSoonInEveryState`.

| Curtailed device | 8730397 | 29530b8 |
|---|---|---|
| Ordinary | 6.0 s | 6.0 s |
| Its link came up during the outage | 6.1 s | 18.9 s |
| With a backlog | 6.0 s | 17.8 s |
| With one session | 6.0 s | 23.3 s |

The review read the changes to the agent, the gateway, the logs, the center and the verifier up to be5a727, and found no wrong answer or lost data.

#### 5. Changed tests

| Test | Change | Verdict |
|---|---|---|
| `replacesFailedNodeAndReturnsToItAfterItsRestart` | The third node must have a session within 80 s, not 40 s | **Less strict.** Accepted as a [specified change](retry-collapse.md#the-price): the standby must still be primary within 40 s, and no promise depends on the third node. |
| Seven property tests | A fixed seed | The same assertions, but runs no longer try new cases |
| `StormDetectorTest` | Removed with its class | `RequestQueueTest` and `PushTest` cover the replacement |
| Two tests of `VerifierTest` | Their devices have a history, so that rows are not dithered | The same expected values. A new case covers the dither. |
| `resumesAfterARebootAndStopsAtALocalOptOut` | Waits for handshakes, not for a state that lasts 0.5 s | As strict: the assertions are the same |
| `postponesKeepalivesBrieflyDuringABurst` | 30 s of setup, since new sessions are urgent | The same assertions |
| Two cases of `ApiTransportTest` | Merged into one with a parameter | As strict |
| `ConsoleEndToEndTest` | Filters the rounds before a download | One more assertion |

#### 6. Smaller observations

- With north's leader paused, run 5's first round of 1.21M devices took 7.2 s (p95), while 8% of the fleet returned.
- The four results verified between 0.3% below and 1.5% above the truth. Their events lasted from 17 s to 4 minutes.
- A `request_results` step accepts `retry_until_s` and ignores it. In run 4 one request therefore failed during the center's restart, and was not repeated.
- In a trial of run 5 with 20,000 devices on overloaded cores, the simulator lagged by 18 s, and the third checker counted 116 pushes over 1 s after a cancel.
  They came from all four regions, faulty or not, within 4 s. The history stamps a push when the simulator reads it, so lag is the likely cause. Runs 4 and 5 had none.

Not tested in these runs: the loss of unsynced writes, five voters, full or corrupt disks, MQTT, a cut longer than a lease, and reads from each node separately.
P7 did not cover control devices, nor lost readings of devices that moved or served two events. Run 5 published a result only for its smaller event.
