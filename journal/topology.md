# Topology in the log

**Problem.** A node read its peers from `cluster.yaml` once. Replacing one node took a new bundle on every host, `log set-members`, and a rolling restart of every site:
102 restarts for 16 regions of six voters and the center. Until then the others neither dialed the new node nor counted it for region time.

**Invariants.**

1. A node's regions and nodes are those of the highest version that it knows. On a tie its file wins, so an edit and a restart work as before.
2. A log gains or loses a member only by a logged decision that names the node, or by `log set-members`.
3. A node counts in no majority, and is no device's primary, before it has joined.
4. All attempts of one observation query use one node list.

## Distribution

| Option | Verdict |
|---|---|
| Nodes watch their `cluster.yaml` | No restart, but still a copy to every host, and no order between two edits |
| Nodes poll the center | Fails when the center is restored onto new hosts, which the regions do not know |
| **A registry change through the center's outbox** | Chosen. Snapshots, refills, the archive, `pending` and cut-off regions need no new code |

A node needs its peers to open its log, so it also keeps a copy in `topology.yaml`.

## Members

Our first design had each leader make its log's members equal to the topology. On paper that removes a voter which `log set-members` added while the center was down,
and it flaps between leaders whose files differ. So the center logs which nodes were added and removed, and a leader does only that.

Region time and the confirmation of rounds counted the configured voters. With a live topology, adding a second voter that nobody starts would have made the first one's clock
invalid after a minute. They now count the nodes that are both listed and members of the log. The simulated log reported no members, so each simulated node then took itself for a sole voter,
and 2% of the seeds failed with skewed clocks until it did.

## Observations

Node indexes are positions in a sorted list, so one new node renumbers the others.

| Option | Verdict |
|---|---|
| Stable indexes, with a mapping to the list | Keeps the streams, but each would have to copy the devices of which its receiver has become a replica |
| **Replace all per-peer state, and keep the observations** | Chosen. A new stream starts with a copy anyway, so the rule for a restarted node covers it |

For a second or two the nodes have different lists, and a query then reports devices as uncovered. A device's last serving peer keeps its old index until its next message,
which can only delay or repeat a push.

## Moves by feeder

A request's entry lists its devices, which limited it to 40,000. A move by label commits one part per 40,000 device indexes, each under a key of its range. Parts of 40,000 selected devices
would be fewer, but a removal between two attempts would shift their boundaries, and a repeated request would skip a device.

## On real processes

One run with 60,000 devices, three nodes per site and a load average of 100 to 250 on 32 cores. During an event we replaced two of the region's three nodes and one of the center's, from a second
directory whose file no old node could read, and then added a region. Each new node was ready 29 to 50 s after `add-node`, its JVM's start included. The history had no violation.
One round measured 6.75 MW against a true 7.98, just after a replaced node had exited; the others were within 3%. The cancel took 7.1 s (p95), which we did not trace.

## Changed tests

`NodeContextTest` expected a node to follow an edit of its file. `TopologyEndToEndTest` instead restores a region at a new address, and requires the running center to reach it.
The deterministic simulation has fixed members, so it runs the follower but changes no topology.
