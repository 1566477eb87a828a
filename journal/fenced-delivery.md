# Fences and batches between the center and a cell

## A cancelled event came back

A center leader was paused between two attempts to deliver an amend. The event was cancelled, the cell was rebuilt, and the
leader resumed. The new cell had no tombstone, so the amend created the event. The center had recorded the cancel as delivered,
and a second cancel changed nothing. [The first design](center-delivery.md) assumed that two leaders which deliver at once do no
harm, because the highest revision wins. That holds only while the receiver remembers the highest revision.

| Option | Result |
|---|---|
| Check leadership before each send | Not built. The pause can follow the check. |
| Deliver every old cancel to a rebuilt cell as an event | Not built. It leaves registry changes open: one late change with a high sequence makes a new cell skip all lower ones. |
| Compare with the cell's ownership epoch for equality | Not built. Every adoption raises that epoch, so a move would make the cell reject a cancel in flight. |
| A fence of cell identifier and epoch, drawn at registration, rebuild and center restore | Chosen. |

The deliverer read the event under one lock and the cell identifier under a later one. A fence read that way would name the new
cell and pass, so both now come from one read.

Two more ways to revive an event needed no pause, and a fence does not stop them. An amend that was pending when a region
cancelled the event went to the rebuilt cell. And a center restored from before a cancel found no trace of it in a cell rebuilt
after it. `FinishRebuild` therefore lists the closed events. As a last defense, the center compares the running events in each
cell's status with its own. It asks twice before it corrects one: a status can be older than a regional cancel that was just
merged, and the correction would cut that cancel's ramp short.

Quotes, status reads and reading files have no fence. The first two change nothing, and a reading is valid in any cell of its region.

In `ownership.pml`, `BUG_DELIVERY_WITHOUT_FENCE` violates P4 at depth 12. The model grew from 66,528 to 1,265,027 states.

## Opt-outs queued in front of a medical exemption

At 200 single opt-outs a second, delivery peaked at 35 a second, an exemption took 60 s, and a cancel got status 504. There were
two causes. Each item took its own round trip. And each waiting request woke after every entry to scan the whole outbox, under the
lock of the state machine.

A priority queue for exemptions and revocations was not built: an exemption must follow the enrollment of its device, so it would
need dependency tracking, and opt-outs would still be slow. Instead one message takes all waiting items, the outbox has an index by
request, and a request wakes only for its own items.

**What failed.** The first version passed the unit tests and halted the region on its first real run. Two restrictions in one entry
both released devices of one event, and an entry could stage an event only once. The center's tests had no running event, and the
region's random entries had no batches; now they do. The releases of a batch became one record per event and cause, which also keeps the
event's history short. Reading that code showed a second trap: a redirect and an adoption in one entry would give a device two states
under one sequence number. Both travel alone.

| Load, on real processes during an event | Medical exemption | Other requests |
|---|---|---|
| 200 a second for 10 s; 1 center and 1 region node, 10,000 devices | 0.4 s | Cancel 0.4 s |
| 2,000 a second offered for 25 s over 2,250 connections; 3 and 3 nodes, 60,000 devices | 1.0, 1.0, 1.7 and 3.1 s | Token revocation 1.2 s |

Each is one run, timed until the acknowledgement. In the second, all 50,000 opt-outs were acknowledged in 43 s, or 1,160 a second, on 12 cores of a
32-core machine with a load average of 66. The remainder waited in the client for a free connection. An acknowledgement takes at least 300 ms, and a node
admits 800 connections, so a bulk source should put many devices in one request.

Acknowledgements are still recorded in order. If an earlier opt-out waits 12.3 s for an offline device, a later revocation is in
force at once, but answered as `pending`.

## A redirect carried no release

A curtailed device was moved while offline to a region that was cut off. After the cancel it got only redirects. A redirect cannot
carry a state without a new protocol version, and a push beside it can be lost. So the former region answers with the release until
the device reports it, and redirects after that.

`history check` missed this for two reasons, and the first fix found only one. It waited for the cancel's acknowledgement by the
destination, in which the event never ran. With that corrected it still passed a history of release 0.1.0, because releases pushed while
the device's link was down counted as sent. Only one sent since the link's return counts now.
