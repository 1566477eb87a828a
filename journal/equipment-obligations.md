# What a cell owes chargers and vendors' devices

Independent tests found about 25 bugs behind the vendors' connectors. Nearly all had one of three causes: a duty followed present ownership, only a process's memory had a fact, or silence counted as proof.

## Invariants

1. A region that has granted a lease owes its release until the same connector confirms it or the lease expires. An exemption is acknowledged only when no region owes one to its own devices.
2. A group is commanded only if the connector has a curtailment for every member that it has. A region knows the members elsewhere before it gets one.
3. A process may restart at any instant. What it needs is in the cell: opt-outs with their times and stored periods durably, and confirmations in the nodes' observations.
4. After the acknowledgement of a cancel or an amend, no process starts to send the old state.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who stops a divided group? | The center refuses the move or import. That breaks moves by feeder, races with other requests, and leaves the groups that are already divided | The connector, from a count on each command |
| | The region's eligibility. It cannot know that a batch vendor has taken a removed device out of the group, and would exclude that group for good | |
| How does a region learn of foreign members? | A new table of divided groups, with its own snapshot and rebuild | The records that former regions already get |
| Who knows an exemption's devices? | Each region, from its restrictions and transfer records. Each order of move and exemption needed its own case | The center, which sends their identifiers |
| What does a cancel wait for? | The equipment's confirmations, which can take minutes; or always 8 s | The processes' confirmation of a fence, which takes a round trip |
| How is an opt-out's time stored? | A new column; or a plain time as the counter, which would outrank a device's own counter after a change of connector | The counter, with its highest bit set |

## Open

- A process that is paused between its last check and its socket write can still write one old command, as a node can.
- A device that was curtailed by itself, and within 15 minutes joins a curtailed group, counts as released by its own confirmation. Its adapter still releases the group.
- A former region's batch adapter that has yet to learn of a move can release the device once. The new region's adapter repeats its command.
