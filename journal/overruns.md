# Shed after a missed release

## Problem

An event's window ends at its cancel for all devices, but an offline device stays curtailed until its lease ends. That shed was in the ramp-out or the rebound, which nobody pays.
It also took intervals from a running event: a device that an emergency had displaced was paid 20 of 78 Wh ([the bug](bugs/overrun-unpaid.md)).

**Invariant.** If the region replaced a device's command by the window's end, each later interval of which its unconfirmed period covers half is settled, by exactly one event. No reading decides which.

## Options

| Option | Verdict |
|---|---|
| End the window at the last lease | Rejected earlier: every other home's rebound would lower its pay |
| Settle all ramps | Not built. It changes every event's total and a documented rule, and a ramp treats all homes alike |
| A separate column that only the ledger adds | Not built. A statement would no longer sum to its result |
| Use the status of a reading | Rejected: a payment would depend on which copy of a reading came first |
| Any time of an unconfirmed period after the window | Rejected by reasoning: a confirmation one second into the next interval would settle that interval's rebound |
| **Extend the device's own window, by intervals that are half covered** | Chosen. The row's shares already had a precedence for it, so no column is new |

If an event that has curtailed the device still runs, it takes the interval. The device is in its treated arm, the grid gets the shed in its window, and its market export then has it.

## Costs

- Method version 5. A restatement can add shed, which is an adjustment.
- `shed_wh` is no longer that of the window alone. `overrun_shed_wh` is the difference, and the simulator's report subtracts it before it compares with the window's truth.
- A device that got its release, but whose confirmation is lost for half an interval, is settled with its rebound in that time.
- The interval omits the controls' error in an overrun, so that shed counts in `no_margin_shed_wh`.

## Not settled

A restore window or ramp of a device that has its command. Nor is a missed cancel of an event that had not started, since such an event pays nothing by rule. A missed gap [is settled](bugs/missed-gap-unpaid.md).

## Wrong guess

The scripts' description suggested a period that was closed too early for a device that never received the emergency. The history of a failing run showed that the device had received it.
