# Fault audit on separate machines

## Problem

The tests on one machine cannot drop unsynced writes, and their checkers were written together with the code. A model that had
written none of the code listed the promises (now [docs/reference/guarantees.md](../docs/reference/guarantees.md)), read the checkers, and recorded
what clients saw while nodes failed on separate machines.

## Setup

A deployment has a center and two regions of three voters, one node per 2-core virtual machine, and 100,000 devices on an 8-core
one. Regions hold 65% and 35% of the devices, links lose 5% each way, and each device makes a reading every 15 s. A run is
600 s on three deployments side by side, each with its own seed. Its last minute or so has no faults.

The timeline has one long event with an amend every 35 s, and a short event every 18 s that is cancelled, amended or left to end.
Every 20 s it has exemptions, opt-outs and reboots, and at longer intervals moves, held messages, disconnections with a backlog, and
resent or conflicting readings. Half of the cancels and exemptions go to a region's own API.

A second client read events, result versions and pages of rows from **each node separately**, once a second, and kept a hash of the
bytes. It also requested result versions without pause, so that most crashes hit a version being computed or written.

Each machine logged its own faults, and probed its peers by UDP every 100 ms. `server-faults.jsonl` was built from those
measurements, not from the schedule. Clock steps and slow disks were left out of it, so that the checkers still demanded progress
during them. The harness depends on the machines' fault injection, and is not in the repository.

## Faults

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Power loss that drops unsynced writes: one node | 12 | 7 | 17 |
| The same, a whole cell | 8 | 9 | 7 |
| The same, the whole center | 6 | 7 | 8 |
| `SIGKILL` | 25 | 17 | 14 |
| Pause of up to 15 s, including up to 9 short ones in which a disk was copied | 40 | 49 | 38 |
| Clock step of 2, 30 or 600 s, either way | 37 | 28 | 38 |
| Full disk for up to 15 s | 8 | 17 | 20 |
| Slow disk, 20 or 50 operations a second for 10 s | 9 | 11 | 7 |
| One-way partition | 27 | 18 | 18 |
| Two-way partition | 12 | 6 | 9 |
| Restart on an empty disk | 9 | 9 | 8 |
| Restart on an old disk | 9 | 9 | 6 |
| A center machine lost, unplanned, and replaced under its identifier | | | 1 |
| **All** | **202** | **187** | **191** |

Run 1 was before any fix, run 2 after findings 1 to 3, and run 3 after findings 1 to 8. Faults were drawn at random and overlapped, except that a disk
was emptied or rolled back only while its whole site was ready. A partition cut all three deployments at once, and counts once for each. A
clock step counts once per node. In the regions it hit one node at a time, and at the center up to all three. A first attempt at run 2 was
abandoned before its timeline began, because the fleet was not ready at the fixed start time.

Two more runs of 420 s had no random faults. Each replaced a machine and then erased and rebuilt the smaller region during
an event. The first replaced it under a new identifier with `log set-members`, and the second under the old one.

## Results

No promise was violated in the three runs. Cases are summed over the three deployments, from `history check` with the fault record.

| Promise | Cases in run 2 | Cases in run 3 | Violations |
|---|---|---|---|
| P1 | 1,354,127 | 1,268,561 | 0 |
| P2 | 14,463,667 | 14,644,229 | 0 |
| P3 | 6,122 | 11,398 | 0 |
| P4 | 376,610 | 580,975 | 0 |
| P5 | 4,363,716 | 3,862,552 | 0 |
| P6 | 213,416 | 225,196 | 0 |
| P7 | 477,372 | 456,915 | 0 |
| P8 | 55,752 | 19,295 | 0 |
| P9 | 56 | 68 | 0 |
| P10 | 65 | 81 | 0 |
| Scope | 2,269,840 | 1,992,738 | 0 |

Without the fault record, run 3 shows two devices that were online for 60 s and were sent no release. Their region answered no request for
about 30 s of each of those minutes. P9 and P10 have few cases, because theirs are gaps between rounds and refused requests.

`scenarios/long-cut-off.yaml` ran once, with 20,000 devices on one 8-core machine, and had no violation (87 cases of P9). Through a cut of
15.5 minutes, a failover and a power cut on the whole cell, the true shed stayed at 2.02 to 2.03 MW against a target of 2 MW in every minute,
and no device started curtailment twice.

| Second checker, run 3 | Cases | Failures |
|---|---|---|
| A node's event list shows every change acknowledged before the read | 488,642 | 0 |
| An immediate event starts at its request | 123 | 0 |
| A node's list of versions is a prefix of the longest, and never shrinks | 8,888 | 0 |
| A page of a version has the same bytes at every read | 3,234 | 0 |
| An acknowledged reading is stored | 8,648,896 | 0 |
| The stored energy equals the acknowledged energy | 2,746,046 | 0 |
| No online device is curtailed at the end | 279,837 | 0 |
| Every node is ready at the end | 27 | 0 |

In run 3, 88 of 116 node crashes and full disks came while a result request was outstanding. It had 20 acknowledged cancels and 32 exemptions
at a region's own API, and 14 moves of a few hundred devices.

The rebuild runs lose the erased region's readings and events, as documented, and both checkers report that: in the second, 23,515 readings,
all of that region. This also shows that those checks can fail. The rebuild of 36,000 devices took 15 s, and `log set-members` took 6 s. In the
first, the second checker also reported one device that was still curtailed 33 s after its link returned unnoticed. It had made no contact yet.

## Findings

| # | Finding | Found by | Fix | Regression test |
|---|---|---|---|---|
| 1 | A center node used its own wall clock. With one node stepped, immediate events started 30 s late, one was dated 600 s early and verified at -2.7 kWh, others were refused, and a cancelled event showed as `active`. | Run 1, second checker | `CenterClock` takes region time when the wall clock disagrees with every region. A cancelled event is never shown as active. | `CenterClockTest`, `EventViewsTest` |
| 2 | A cell that started with two voters took the later wall clock, and logged it for good. | Reported by its author | A start waits for every voter that could move the median by over 1 s. | `RegionClockTest.waitsForThirdVoter…` |
| 3 | A rebuilt cell numbers result versions from 1. Its second version replaced the center's, and its rows were served under the listed number. | Suspected by its author; confirmed by the test | The center follows the hash chain, and names the hash in each read of rows. | `ResultVersionsTest.keepsTheListedVersion…` |
| 4 | An empty cell with no epoch and no devices accepted an amend, and the center acknowledged it. A cancel takes the same path. | First rebuild, reading the operator's log | The cell refuses event states until it is rebuilt. | `RebuildDeliveryTest` |
| 5 | A rebuilt cell did not know the devices that had moved away. A reboot returns a device to its bootstrap nodes, so each was then lost for good. Two never received a cancel. | First rebuild, P4 checker | The center remembers departures, and sends them to the new cell. | `CenterRegistryTest.makesARebuiltCellRedirect…` |
| 6 | `results request` waited six minutes for a center node that had lost power. A response body that stopped would have blocked for ever. | Run 2: two of three runners stalled | The request is hedged after 30 s, and a body has an idle timeout. | `ApiTransportTest` |
| 7 | The P6 checker passed a history in which an exempt device stayed curtailed and was sent nothing. | Reading | It demands a release. | `DevicePromisesTest.detectsExemptDevice…` |
| 8 | The P5 checker reported 11 devices in runs 1 and 2. The one that was traced had been offline while an amend shortened its expiry, and stopped in the microsecond in which it learned of it. | Runs 1 and 2 | The deterministic simulation found the same false alarm. With its fix all 11 reports vanish. | `DevicePromisesTest.acceptsExpiredCommand…` |
| 9 | Hedging tried each node once. Two result requests in run 3 still took the whole six minutes, with one center node silent. | Run 3 | While an attempt is outstanding, nodes that failed get the request again. **This client change came after the last run.** | `ApiTransportTest.triesAFailedNodeAgain…` |

The tests of findings 2 to 5 were run with the fix removed, and failed. The second rebuild run showed 4 and 5 fixed: the amend stayed
`pending` until the rebuild, and P4 held.

Options for finding 1: a clock protocol among the center's nodes would also work with no region in reach, but needs an RPC server there, and
events are read in region time anyway. Options for finding 5: a device could store its node list, but that does not help one that was offline
during its move. The wrong guess was that the faults would find something in Raft or the stores. They found nothing there; every
defect was in a clock, a rebuild or a client.

## What the project's checkers miss

| Promise | Gap | Covered in the audit by |
|---|---|---|
| P3 | It never reads an event back, and does not compare an event's start with its request. | Reading every node's event list against every earlier acknowledgement |
| P3, P4, P6, P9 | They demand no progress for 30 s after any restart, which under dense faults is much of the run. | No online device is curtailed at the end; every node is ready |
| P7 | It skips the control group and any device that served two events. | Every acknowledged reading in the long event's window, against the stored one. Moved devices are skipped here too. |
| P8 | It reads manifests through one center node at a time, and rows only once. | Hashes of lists and pages from each node |
| P9 | Its lease check needs a cut of over 5 minutes, which no scenario had. | `scenarios/long-cut-off.yaml`, now in the repository |

## Not fixed

- If most of a cell's wall clocks are wrong when the whole cell starts, it keeps that time. This is a stated condition.
- Region time, digests and the center's calls use the nodes in `cluster.yaml` as of the start. After a membership change the runbook
  requires a rolling restart. Until then the cell tolerates no further loss of an old node.
- On 2 cores, the control log served 15 to 25 s after a cell's power loss in the one case that was examined. Across run 1's restarts
  the readings log usually took 20 to 35 s, and up to 65 s. Replay of the log is the likely cause; it was not profiled.
- A result request whose region fails while it computes returned only minutes later in run 3. Its call to the region may last 5 minutes.
- Not tested: five voters, a corrupt disk, a suspended machine, and backup and restore under load.

## Scenarios on one machine, before c091634

`cancel-race` and `split-leadership` had 0 violations with 1M devices on seeds 1 to 5, and with about 16,000 of 40,000 devices on MQTT.
In `split-leadership`, true shed stayed within 2% of the target in every minute while the cut-off region replaced its opt-outs.
