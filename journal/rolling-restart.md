# Draining and restarting nodes

**Problem.** [A trial of 0.3.0](reports/user.md) found no command for a rolling restart. A new node had its share of the devices after 8.5 minutes, and removing a non-voter lowered the measured shed from 70 to 58.5 MW.

**Invariants.**

1. A node exits only while its site can spare it, and a draining node serves every request.
2. Devices move only by replies that the firmware of 0.3.0 follows.
3. A device that cannot reach the node to which it is sent is still served.
4. A query has the same answer whichever node list each node has.

## Moving devices

A list without a node moves a device off it, and the device keeps its other session. The way back was the slow one: released firmware keeps both sessions as long as their nodes are listed, and takes one step toward its ranking every 5 minutes.
We compared these options on paper, and built the last.

| Option | Handshakes | Verdict |
|---|---|---|
| Faster steps in the agent | 1 | Installed devices gain nothing |
| A list of only the two right nodes | 1 | The returned node becomes the standby, and stays that for up to 5 minutes. MQTT devices ignore it |
| A list of only the returned node | 2 | If that node fails, the device knows no other |
| **A redirect to the cell's own list** | 2 | Released firmware starts again from its ranking, over CoAP and MQTT. The device has no session for two round trips, during which it is syncing |

A device that cannot reach the node would be redirected without end, so each node redirects a device once per change of the cell's nodes, and only if it has its newest state.
Our first idea was to redirect only devices with an outdated list, which needs no memory. It misses a crash of under 30 s, which changes no list.

**We missed that the checkers take every redirect for a move.** 10 of 15 seeds failed with "not released before the redirect". A redirect within a cell now counts as a reply that repeats the curtailment, and so must precede the acknowledged cancel.

At first a redirect counted as one list against a node's 3,000 a second. When a zone returned to a modelled cell of 3.4M devices, they then sent 1.42 to 1.50 times their idle rate, and `CapacityExperimentTest` allows 1.3.
Counting it as its two handshakes gave 1.31, so it counts as three while several nodes return. By calculation, one node of six has its share of 2.5M devices after about 2 minutes, and that zone after 6.
Half of those devices only need another standby, which a list of two nodes would give them with one handshake. That is not built. The runs below predate this change, and were far below the limit.

A device does not announce its departure, so a drain ends when the node's rate of messages has fallen by 98%. We expected 30 s. It takes 31 s just after devices have connected, and 58 to 64 s once their probes have allowed keepalives of 50 s.
That interval bounds the restart, not the number of devices. In a cell of 2.5M devices, a draining node is the primary of 417,000, which would take 139 s at the usual 3,000 lists a second. It may therefore send that many for each other node. That size is not measured.

A node keeps pushing to a device that has left it, until the session has been silent for 65 s. Those pushes are wasted, and the new primary does not wait for them.

## A change of the node list

[Topology in the log](topology.md#observations) replaced all streams at each change, and held that devices were then *uncovered* for a second or two. Some were counted as *silent* instead: a node that had just become a device's replica answered for it before it had the copy.
Now the streams of the remaining nodes stay and copy again, a node also answers for the previous list, and for a minute it claims only devices of which it was a replica in both.

`CellQueryExecutorTest` lets four nodes adopt a list one by one. 0.3.0 counted as few as 917 of 1,000 devices, and this code counts 1,000 in every query.
One run on real processes of 0.3.0 did not show the dip, since the node had only 4% of the syncs and a round must fall into the gap. So the runs below do not prove this fix; the test does.

## The command

| Question | Choice | Why not otherwise |
|---|---|---|
| Who restarts the process? | Its supervisor, after exit status 75 | A command over SSH needs a second set of credentials |
| Who checks the margin? | The CLI, before the drain and again before the exit | A drain is a lease of 30 s, so a CLI that dies leaves nothing behind. A draining node is not ready, so two commands never take two nodes |
| What does `--resume` read? | Each process's start time, written once | A list of finished nodes would miss one that an operator had restarted by hand |
| Does the next node wait for the refill? | No | Its own drain hands devices to the returned node, and both take one keepalive |

At first any shortfall ended the drain. But no node is ready during the election that the drain itself causes, so a shortfall must now last 10 s.

A node of 0.3.0 cannot drain. Three of them restarted within 27 s, which took both sessions from many devices, and an event needed 8.4 s. The command now waits 75 s between such nodes. The same upgrade then took 186 s, and its slowest event 0.7 s.

## Measured

[`rolling_restart.py`](prototypes/restart/rolling_restart.py) runs the devices of 0.3.0, 3% of them over MQTT, on links with 5% loss and a median delay of 40 ms. One event holds its target, and every 18 s another is created and cancelled.
Loads are constant, so the true shed would show any device that a restart had released or added. Servers ran with the C1 compiler and no AOT cache. Each row is one run. Reach here is the time until 95% of the devices that applied a command had done so.

| Cluster | Cores | Restart | A node was down | True shed against the target | Slowest event; cancel | Refused |
|---|---|---|---|---|---|---|
| 5 cells and a center, 3 voters each; 50,000 devices | 8 | 190 s | 6 to 12 s | −0.03% throughout | 1.0; 0.5 s | 0 of 20 |
| 1 cell of 6 voters, a center of 3; 20,000 devices | 6, shared | 445 s | 9 to 22 s | +0.13% throughout | 1.2; 2.2 s | 0 of 47 |

Cells restart in parallel, so five cells of six voters should also take about 7.5 minutes. We could not run those 36 nodes: 24 of them saturated the six cores before any device had connected.

| A node's share of the syncs | Reached after |
|---|---|
| After its restart | About 30 s; of the pushes, 60 s |
| After SIGKILL and a start 5 s later | About 20 s; of the pushes, 40 s |
| A new non-voter | About 45 s; of the pushes, 75 s. On 0.3.0 it had 4% of the syncs, of a due 22%, and 1% of the pushes after 75 s |

The measured shed changed by at most 0.001 of 8 MW through `remove-node`, and through a removal by `cluster apply` without a drain.
