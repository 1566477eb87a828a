# When a region acknowledges a release

## Problem

A commit does not end a curtailment. A node whose barrier began before the commit may send the old state for 200 ms more,
and a message in transit is accepted for 10 s. In `model/commands.pml`, removing either wait gives a counterexample of at
most 12 steps.

## Options for an exemption

These were compared by reasoning and unit tests, not by measurement.

| Option | Result |
|---|---|
| Always wait 12.3 s | Safe, but also slow for the usual case, a device that is idle or answers at once. |
| Wait for the devices that this entry released | Wrong twice. A retry releases nothing and would be acknowledged at once. A device that a round released a second earlier can still receive its older curtailment. |
| Wait until 12.3 s after the time in the device's last entry | Wrong. That time is stamped before the commit, and a commit can be delayed without bound. |
| Per device: confirmed, never commanded, or its last command was applied on this node 12.3 s ago | Chosen. |

The chosen rule needs no state per request, so a retry at another node gives the same guarantee. Each node keeps a short
queue of (applied index, monotonic time). After a restart it knows nothing of the past, and waits the full time for a
silent device.

## What we first left out

- **Moves.** An exemption at the destination says nothing about a curtailment from the source. The release of ownership
  now waits as an exemption does, and an adopted device does not count as never commanded.
- **Amends.** At first only a cancel waited for the send window. An amend that narrows the scope or shortens the end also
  supersedes commands, and now waits too. A new target does not wait: it changes no command, shares are rebalanced often,
  and a 300 ms answer could delay a cancel queued behind it.

## Epochs are bound to a log

With a plain "set epoch" request, the center cannot tell an undelivered epoch from a cell that lost its log after the
delivery. Redelivering would reuse sequence numbers. Each log therefore names itself with a random identifier, and
accepts only an epoch drawn for it. This does not detect a whole cell restored from old disks, which keeps its identifier.
A restore procedure must raise the epoch before any node serves devices.
