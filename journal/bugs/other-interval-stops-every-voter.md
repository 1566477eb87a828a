# One node with another reading interval stopped every voter

## How it showed

An independent test of storage restarted one non-voter with `reading_interval_s: 60` in a cluster of 300. It was ready, and answered valid readings with `off_grid`, after which devices delete them.
One 60 s upload then stopped all three voters, and again at every start.

## Cause

Nothing compared the setting between nodes, a voter appended a non-voter's entry unchecked, and `apply` threw for it.

## Invariant

Every entry of the readings log applies, or is rejected alike on every replica. A node answers `off_grid`, and acknowledges a reading, only with the interval that its log has.

## Fix

- The first voter that takes readings, or the leader, logs its interval. A voter with another one exits with status 2 at that entry or at a snapshot. A non-voter asks a voter, and exits too. Until then both defer a chunk of another grid.
- `EntryValidator` checks an entry before a voter appends it, and again in `apply`, which then rejects it. A site that has stopped therefore starts with this release.
- Rejecting has a danger: a young site without a snapshot, upgraded with a changed interval, would silently drop all of its readings. More than 64 such entries before the logged interval stop the node instead.

The control log was the other place for the setting, and every node has it. But a misconfigured voter could win that race during an upgrade, while only the readings' snapshot knows the true value, and then no node could start.
A non-voter does not wait for the answer, because commands must not wait for the readings log.

## Cost

A new kind of entry. `apply` decodes each chunk once more, which was not timed. Center nodes and connectors are not compared: the region refuses their readings.

## Tests

`ReadingAdmissionTest`, and `BoundaryReadingsTest`, which sends boundary values in every kind of entry.
