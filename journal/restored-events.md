# Events, versions and statements across a restore

## Problem

A restore cancelled the running events as of the last archived entry. No device could learn of that cancel before the rebuild, so 560 of 1,277 Wh
were paid in [the audit](audit-of-the-redesigns.md). The cancel also had epoch 0, and the center, which orders a device's commands by epoch, listed it before its curtailment.

## Invariant

**A restore is an outage, followed by a cancel.** It changes no event and backdates no entry. Events do not advance until the cell has an epoch.
The entry that ends the rebuild cancels those that had begun, since devices can receive a release only from then on.

| Consequence | Reason |
|---|---|
| The periods of assigned devices are renewed once at the rebuild | The lost cell may have renewed them, and a rest must count from the true end |
| `lost_period` ends one lease after the rebuild | An offline device keeps a lost command that long |
| A day with a lost period is no baseline day | Its imported readings can hold shed. Deleting the merge had dropped this rule |

## Options

| End of the window | Verdict |
|---|---|
| The last archived entry | Paid 44% in the audit's case |
| The end of the archived leases | Rejected by reasoning: with a lagging archive, the cell renewed them for longer |
| **The rebuild's cancel** | Chosen. The same case credits all 100 whole intervals |
| The last lease of any offline device | Rejected by reasoning: 15 minutes of every other home's rebound would lower its payment. As after any cancel, what an offline device shed later was unpaid, 12 of 52 intervals in the audit's second case, until it got [its own end](overruns.md) |

## After a backup

| Loss | Decision | Rejected |
|---|---|---|
| Version numbers | Each event that exists at the restore continues at the seconds since 2020. That number also dates the loss, so a cell needs no list of events | A list in the header, which every entry copies |
| Readings between regions | The backup reads the outboxes first, and the restore forwards them again | Up to five passes over all snapshots, as in f5ea7f3c, which could still fail |
| Settled rows | Each statement has a ledger of its own bookings, and the operator names the earlier statements. Their sum must equal the settled total | Carrying all amounts into each statement: it grows with events times homes |

A successor with fewer readings than the settled version is not booked. Otherwise the restored region's automatic final version would take payments back before anyone had imported the lost readings.

## The center's last decisions

A delivery can reach a cell before the copy of its decision does. A restored center then had a polled OpenADR event without its remote identifier, and missed its deletion.
The delivery now carries that identifier. Cancelling every event without a document was rejected: it may be served, or come from another server.

A refusal that reached neither the archive nor a cell remains a [limit](../docs/reference/guarantees.md#after-a-lost-site). The alternative is an isolated center that cannot refuse while its archive is down.

## What stays of the merge

`RestoreApplier` copies the center's registry to a restored cell, in one direction. An adoption does not wait for the destination's archive, and a backup's sites have different times,
so each of its branches is still reachable. `LostResults` computes lost periods and version numbers, and reads the credited periods that restores of earlier releases stored.

## Measurements

All ran once, on a machine with a load above 100 on 32 cores.

`fault-tests/archive_faults.py` gave these median milliseconds of nine requests, with three voters per site and SeaweedFS:

| Archive | Emergency | Cancel |
|---|---|---|
| Healthy | 141 | 458 |
| 20 s per response | 143 | 455 |
| Full | 129 | 462 |
| Corrupt reads | 127 | 471 |
| Unreachable | 108 | 416 |

`fault-tests/random_site_loss.py` passed with seed 1: four losses, 6,970 comparisons of readings, and 290 curtailed intervals up to a rebuild. Its first run failed two of its own new checks, which we then narrowed
from reasoning, without the devices' records. One forbade a curtailment to begin after its cancel, but an offline device can hold a scheduled command; it now forbids one to arrive.
The other required credit at a second loss for curtailments that the first rebuild had cancelled.

`fault-tests/site_loss.py`, with 500,000 devices at 66f3bd5a, lost 0.3 s of readings, and dispatched again 128 s after the loss of the region and 24 s after that of the center. A time limit stopped it during the restore of both.
**Its check of an identical statement failed.** The reference statement had version 1, and the region published version 2, with late readings, 5 s before the loss. Both later statements had version 2.
The first computation had taken 60 s, so a hedged copy of the request probably caused the second. The script should wait for complete readings before it requests the result.

## Replaced tests

| Earlier | Now |
|---|---|
| `PollingTest`'s expected failure created an event by hand | It restores a center from a cell's delivery alone, and requires the cancel. A second case requires an amend |
| `ResultRecoveryTest`: the lost period ends at the rebuild | It ends 15 minutes later |
