# What a cell owes chargers and vendors' devices

Independent tests found about 25 bugs behind the vendors' connectors. Nearly all had one of three causes: a duty followed present ownership, only a process's memory had a fact, or silence counted as proof.

## Invariants

1. A region that has granted a lease owes its release until the same connector confirms it or the lease expires. An exemption is acknowledged only when no region owes one to its own devices.
2. A group's recipients are its members, and the devices that were members when they left its connector. It is commanded only if the connector has a curtailment for each. A region knows the recipients elsewhere before it gets one, and an exemption waits for every group of which its device is a recipient.
3. A process may restart at any instant. What it needs is in the cell: opt-outs with their times and stored periods durably, and confirmations in the nodes' observations.
4. After the acknowledgement of a cancel, an amend or a change of group, no process starts to send the old state.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who stops a divided group? | The center refuses the move or import. That breaks moves by feeder, races with other requests, and leaves the groups that are already divided | The connector, from a count on each command |
| | The region's eligibility. It cannot know that a batch vendor has taken a removed device out of the group, and would exclude that group for good | |
| How does a region learn of foreign members? | A new table of divided groups, with its own snapshot and rebuild | The records that former regions already get |
| Who knows the group that a device has left? | Each cell, from its last former connector. That was the first version, and failed at a second change, a move and a rebuild | The center, in the device's record |
| | Nobody: the center refuses a change of connector within a group. That needs no state, but refuses imports that 44df8a5a took | |
| How does a rebuilt cell know that a device was equipment? | The time of the change. A cell that was cut off granted leases after it | A flag in the center's record, which nothing clears |
| Who protects a device that left a group in version 5? | Former groups for every restricted device, from the center's checkpoint. Regions upgrade first, and an opt-out excluded another vendor's group for good | A flag from each site's own checkpoint, which keeps version 5's rule |
| | The same former groups from the cell's checkpoint. The center's records would overwrite them, or never end them | |
| How does a region's API know of a group elsewhere? | It answers `pending` for every divided group, which would never end; or it asks the center, without which it must work | It asks the other region, as the center does |
| Who knows an exemption's devices? | Each region, from its restrictions and transfer records. Each order of move and exemption needed its own case | The center, which sends their identifiers |
| What does a cancel wait for? | The equipment's confirmations, which can take minutes; or always 8 s | The processes' confirmation of a fence, which takes a round trip |
| How is an opt-out's time stored? | A new column; or a plain time as the counter, which would outrank a device's own counter after a change of connector | The counter, with its highest bit set |

## Open

- A process that is paused between its last check and its socket write can still write one old command, as a node can.
- A vendor can apply a request that it has queued after a later release, until the next poll. The API has no way to withdraw or fence one, so the exemption stays `pending` for the request's lifetime.
- An import with a group's own connector is taken as true. If the vendor has yet to take the device out, nothing in OpenADR shows that.
- A former region's batch adapter that is cut off from its cell can release a moved device once. The new region's adapter repeats its command.
