# Telemetry without work per client

## Problem and invariant

A grid operator expects load, shed and available MW every 2 s, also while a site elects a leader. The invariant: a sample never waits, and a figure that is unknown has no value.

## Options

| Source | Outcome |
|---|---|
| A call to every region for each sample | Rejected: it waits for a read barrier, and so stalls in exactly the failures that it must show |
| The committed power profile | Rejected: it leaves out the devices that an event uses, and a timestamp in it would commit an entry every 5 s in an idle region |
| The status that each center node fetches every second | Chosen. The scan that counts online devices now sums their power too; the other two figures are the rounds' measurements and the standing quote |

A client that reconnects after a failure needs a barrier for its token, and so waits for the election. The CLI therefore reads every center node, and all nodes sample on one grid.

For OpenADR, a new report for each sample would leave 43,200 objects a day at the server, so one report is replaced. A report belongs to an event, and the center refused events without a shed;
it now accepts one that asks for telemetry. The first test across two centers then found that such an event was missing from the list of active events.

## Measured

One run on a heavily shared machine had three center nodes, two regions of three, 6,000 devices and an event of 5 MW. `gridshed telemetry --json` ran from before the event until just after its cancel.

| Fault | Stream |
|---|---|
| Power cut of the center's leader, and later of a region's | No sample missing, and every figure stayed `good` |
| A region cut off for 30 s | `bad` after 7.5 s, and `good` 1.2 s after the repair |

All 225 samples were consecutive, and the longest time between two arrivals was 2.31 s. The shed was `bad` for the event's first 10 s, until its second round.
