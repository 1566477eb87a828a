# Results after a rebuild or restore, and views

**Problem.** A new cell forgot what its predecessor had published. It gave version 2 a second content (120 Wh after 216 Wh), and credited
intervals that a lost result had credited. One lost result blocked the statement of its whole period.

## Version numbers

The rebuild already carried the center's newest number per event. That cannot suffice: a cut-off cell publishes versions that the center never sees.
A fixed jump would repeat when one backup is restored twice, and an epoch in milliseconds does not fit the 32-bit version. The numbers now continue
at the seconds since 2020, as a restored center's do. Only events that the center knew at the rebuild jump, so later ones start at 1.

## Intervals

We expected to need the lost rows at the center. An empty cell needs nothing: since method version 2 a window starts at the cell's first revision,
and the old cell cannot have credited an interval that ended after the rebuild.

A restore has a second case. An event ends at 17:01, the backup is taken at 17:02, and a lost event takes the same devices and the interval.
Excluding everything after the last logged time would take payments back from events that nothing overlapped. So only the intersection of the log's gap
with the windows of lost, listed versions is excluded. That is at most one interval of a window, but for all of its devices, since the lost event's are unknown.
A third case was that a lost event's day became a baseline day.

## Statements

Refusing was safe but paid nobody. A statement now settles the newest listed version that the region still has, and states the difference.
It records each region's settled version, so the next one needs no history from the center. An unreachable region still fails it, because a retry gives the whole answer.

## Views

A second signed chain per method would have needed its own numbers, retention, restatements and restore rules. A view is computed on request and
stored nowhere, so no statement can read one. Its cost is that it has no rows and cannot be audited; `baseline compute` covers single devices.
