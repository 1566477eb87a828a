# Readings of moved devices, and chunks that cannot be stored

## Problem

A device that is moved while offline uploads its buffer to the new region. That region acknowledged and stored it, and
the region that ran the event never saw it. `scenarios/moved-while-offline.yaml` takes half of 500 curtailed devices
offline, moves them, cuts the two regions off from each other, and powers the new region off after the uploads. One run each:

| Build | Verified against the simulator's truth |
|---|---|
| Before | 1.9 of 4.1 kWh (-53.8%) |
| With the outbox | 3.8 of 4.0 kWh (-3.6%; the 95% interval, 3.8 to 4.1, contains the truth) |

The history checker reported no violation in either run. Only the comparison with the truth showed the loss.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| The device uploads old readings to its old region | Every device maker must implement it, and a device waits for a region that may be unreachable |
| The new region forwards first and acknowledges afterwards | A cell would depend on another to take readings |
| The former region pulls at verification time | A result would no longer be a function of one cut of its own logs |
| Store locally, and forward a copy | Needs no memory for a queue, but two regions hold the interval that contains the move, and both could credit it |
| An outbox in the readings log, instead of the store | Each reading is in one store. Delivery is at least once, and the store's rule of the first value makes that exactly once. |

A region knows only from whom it adopted a device, so a reading travels back one move at a time. We first argued that each step leads to an
earlier period of ownership and so cannot loop. That fails for a rebuilt cell to which the device has returned: it knows
only the later adoption, and sends the reading back. Each chunk now carries the sender's adoption time, and the receiver
passes it on only to an adoption that is no later.

The outbox is in the heap and limited to 256 MiB. Beyond that, the
affected uploads stay on their devices: the one case in which a cell waits for another.

## Chunks that cannot be stored

A refusal looked like "try later", so the oldest chunk blocked the buffer for up to 48 hours. Acknowledging it would
have been simplest, and would have made "acknowledged" mean less than "stored". The reply now names a cause.

- The first encoding appended the cause to the existing reply. The truncation test caught that a cut-off rejection was a
  valid reply, so a rejection has its own kind byte.
- The agent deletes off-grid and expired readings, and keeps future ones. It stamps readings with region time, so "future"
  means that the region's clock went back, and deleting would lose real data. Its buffer is in time order, so nothing
  that could be stored is behind them. The real loss was the readings *before* them in the same chunk; those are stored now.
- A node without valid region time never rejects, since the device may delete in response.
- Left as it is: an agent that has recorded a far-future interval records nothing earlier, because no interval is used twice.
