# One record of when a device may have been curtailed

## Problem

Three parts of the system each reconstructed what a device had done. The verifier read the sequence number in a reading and, without one,
guessed an outage from the length of an upload. Program limits were counters that a selection charged and a waiver refunded. The device status replayed revisions.
So 61 Wh of shed were paid 12 Wh if a meter system imported the readings before the device uploaded them, and an offline device could lose its rest.

## Invariant

1. **Containment.** Whichever commands a device receives, and whenever, it curtails for an event only within that event's logged periods.
2. **One source.** Each issued curtailment opens a period. A renewal extends it. Only a logged confirmation of a later command shortens it, and only from that entry's time on.
3. **Nothing else is asked.** Credit, season counts, rests, duration limits and a device's `Until` are functions of the periods. No reading decides which event an interval belongs to.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where periods come from | `PeriodStore` reads every write of `ShadowStore` at the end of each entry, so no applier can forget one | Deriving them from revisions and assignment changes: a second copy of the rules that build shadows |
| One period per assignment or per command | Per command. An assignment's periods adjoin. A postponement, an earlier end and a ramp then need no rule of their own: the old period is superseded, and ends or disappears at the confirmation | Per assignment: its start must move both ways, and a missed amend needs a second end anyway |
| Time of a confirmation | The entry's. No entry changes the past, so results with different cuts agree | The time of observation, about a second earlier |
| Rest | A column that only rises, for closed periods, and the open cohorts | A column that a confirmation lowers: that is the refund again |
| A window against a ramp in one interval | The window | A draw by commanded time, which left a curtailed interval unpaid |
| An event across a season start | Counts in both seasons | The season of its begin, which is unknown for an offline device |
| A moved device and its event | Does not rejoin | Carrying duration limits in the transfer record |
| A late displacement | `start_by`, as the last field of each payload | Capping `expires_at` at the earlier event's end until the confirmation. It needs no new firmware, but a failover would end the curtailment of online devices. Not built |

The first version released every device whose confirmation was not logged by its `start_by`. A planner test without confirmations showed the price: at a handover
that time is 15 s ahead, so one failover would have cost an emergency 87 of its 170 devices for good. The device now enforces `start_by`, and the region waits another minute.
A new leader [waits that minute again](bugs/displaced-devices-released-after-failover.md).

### Firmware without `start_by`

No command protects its rest. Such a device applies whatever arrives before `expires_at`, and a reboot can end its first curtailment at any instant, unknown to the region.
Any displacing command that has not expired can thus begin after a short break. That is the case that was seen, with 4 s of rest, and a capped `expires_at` would not have prevented it.
The region could only stop displacing, for every device, since a device does not report whether it obeys the field. An emergency would then get no device that a lower event holds.
`OfflineUsageTest.curtailsNoFirmwareWithoutStartByAfterABreakInWhichItMissedItsDisplacement` is expected to fail.

## Cost

One state machine with 1.5M devices applied three events. Each had 360 rounds, 597,000 devices at its cancel, and 2% of them offline and returning slowly. The figures are the apply thread's CPU time, on a shared machine.
The earlier code was not measured.

| Measure | Three events |
|---|---|
| First round | 82, 36 and 24 ms |
| Cancel | 36, 18 and 15 ms |
| Largest entry of confirmations | 141, 121 and 155 ms |
| All 1,265 entries of confirmations | 5.8, 4.7 and 5.9 s |
| Closed cohorts | about 9,100, in 1.5 of the event's 2.5 MB in a snapshot |

Cohorts multiply: one per round of addition and second of confirmation. Each entry scans an event's cohorts to update the season counts.

## Checks

- `model/periods.pml` has 21,161 states. Its fourth injected bug shows why a device that its event has added again cannot be displaced before it has confirmed that.
- `ProgramUsagePropertyTest` used to leave out offline displacement and season changes, because both failed. It now has them, and checks containment and single credit across two regions.
  Its 300 histories passed at once. Longer runs found two more short rests, which now have directed tests:
  - In 8,000 histories: the displacing event was postponed before the device had confirmed. A postponement now releases such devices, which also removed a special case from the confirmation.
  - In 20,000: a device missed a curtailment and confirmed the ramp after it. A ramp starts nothing, so its confirmation does not show that the device is curtailed.
- Seeds 1 to 400 of the deterministic simulation compared 10,795 true curtailments with their periods, without a violation. Its check of rests met only one case, because few of its devices have a program with a rest.

## Migration

Earlier releases logged no confirmations. Taking their releases as unconfirmed would credit each displaced device to its first event for a whole lease, so `PeriodStep` takes them as confirmed at once.
A restatement therefore lost the credit that a reading's status gave an offline, displaced device, until it [kept the signed credit](interval-shares.md#credit-from-before-the-upgrade). A device that was between two regions at the upgrade [rested up to 15 minutes too little](bugs/upgrade-curtails-unmetered-devices.md).

## Replaced tests

| Old | New |
|---|---|
| `UsageWaiverTest` | `ConfirmationTest`. Its waiver in the new region became: the event counts unless the source has the confirmation |
| Twelve cases of `ResultParticipantsTest` on statuses and upload lengths | None: `EventParticipants` has no access to readings. The cases of offline devices withhold the confirmation instead |
| `ProgramUsageTest`: the duration limit through a move | The moved device stays out of that event |
| `OfflineUsageTest`, `OwnershipTest`, `TimeResetTest`: 15 minutes after an unconfirmed release; a rest from the confirmation in the new region | The end of the device's own lease |
| Four season tests whose first event never ended | The device confirms a release before the season starts |
| Fixtures that logged no confirmation, or skipped renewals | `LoopRegion` and `SimulatedRegion` log them |

## A ramp of another event

`random_credit.py` with seed 1957001 left 2 of 703 curtailed intervals unpaid. An event had displaced two devices and was cancelled with a ramp before they received its command.
A ramp starts nothing, so they continued the first event's curtailment, but its confirmation closed that event's period, and the interval went to the second event's ramp-out.
The confirmation of another event's ramp now closes no period. The release after the ramp does, so the period can exceed the device's own end by the rest of the ramp.
With the fix, the same seed held in all 479 curtailed intervals on real processes.
That run kept no history, so the cause was inferred from its output, and then reproduced in `ResultParticipantsTest`. Seeds 1957002 and 1957003 passed before the fix.
