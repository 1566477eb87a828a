# The log holds the cluster's version

## Problem

Every release up to 0.3.0 changed a format, and a binary wrote only its newest. An upgrade therefore stopped each site until a majority had restarted, cut sites of different releases off from each other, and
went back only by a backup. Four releases also called themselves 0.2.0, and voters shared a result's pages if that string matched, so different code could compute one signed result. [The design review](reports/design.md) has the list.

## Invariant

Until a log has the entry that raises it, its entries, results and snapshots are the bytes that 0.3.0 would write. That entry is proposed only after every node and connector process has reported that it supports the version.
[The rules](../docs/internals/versions.md) say what follows for a change.

## Decisions

| Question | Options | Choice |
|---|---|---|
| An entry that was prepared at 6, and commits after the raise | The review proposed to reject it with a retryable result. Or apply it under the new rules | **Apply it.** An entry gets its version when it is appended, after its content was computed, so a rejection would not have caught the stale content. It would only have failed requests. Instead, a rule that proposer and `apply` share is selected by a field of the entry. Such entries occurred in 3 of 12 simulated upgrades |
| The order of the raise | The center first is one atomic commit. The cells first can stop halfway | **The cells first.** Otherwise every message of the center needs a check of its cell's version, and a cancel could wait for a raise. Halfway is harmless, because all members have passed the check. It shows as `partly_finalized` |
| How a new cluster gets version 7 | Finalize by itself; or take the version of an empty log from `cluster.yaml` | **`format_version: 2` in the file.** A finalization leaves a window in which a new cluster refuses features. An empty log alone proves nothing: it may be a cell that is added during an upgrade |
| The version of a state without entries | The newest, as before; or the previous | **The previous.** A node with an empty disk proposes before it has caught up, and would have raised its site's log |
| How to recognize 0.3.0 | A field in `ReplicaStatus`; or a call to each node | **A call.** 0.3.0 answers an unknown method with a fixed text, which tells it from a node that is down. The call also covers non-voters, and returns the connectors' versions |
| A trial conversion before the raise | The review proposed one | **None.** It would hold a second copy of the state during events. Conversions must be small and must not throw. Every new cluster runs them, and a test runs them on every release's recorded logs |
| Which voters share pages | The release's name; a build identifier; a hash of the jars | **A hash** of every jar's entry names and checksums, libraries included. It needs no discipline at release time |
| The previous release in the simulation | Its jars in a class loader; or the present code, limited to its schema | **The schema.** The simulation reaches into the nodes' classes, which have moved. So it finds new fields and methods, but no changed rule. The replay of 0.3.0's recorded logs to equal bytes finds those |

Before release, the readings log also took its first version from `cluster.yaml`. It repeats its checkpoint after a start from a snapshot, so a file edited to `format_version: 2` could have raised it beside nodes of 0.3.0. It now only follows its control log.

## Runs with the real 0.3.0

`fault-tests/rolling_upgrade.py`: a center and a region of six voters each in three zones, two OCPP processes, a stepped event, and a further event or its cancel every 7 s. One run each, with C1 only.
Reach is p95 in the worst region. In every run all requests were acknowledged, replicas of both releases had equal digests, and the history had no violation.

| Run | Devices; cores | Wait before a node of 0.3.0 | Requests | Reach: median; highest | Requests over 3 s |
|---|---|---|---|---|---|
| Upgrade, back, upgrade, finalize | 10,000; 8 idle | None, and no drain on the way back | 40 | 0.63; 6.8 s | 8 |
| **The same, as `cluster restart` does it** | 5,000; 6 shared | 75 s, and a drain on the way back | 230 | **0.47; 0.83 s** | **0** |
| One upgrade. A zone is down for 45 s | 10,000; 8 idle | 25 s | 44 | 0.52; 8.5 s | 2 |
| One upgrade. A second region is cut off for 193 s | 5,000; 6 shared | 25 s | 48 | 0.85; 10.0 s | 6 |

The runs with a fault miss the limit of 3 s:

- The zone failed 3 s after a node of another zone had restarted, and the event of that second took 8.5 s. A cancel 1 s after both connector processes had restarted took 5.8 s, all of it for chargers.
- With the cut-off region, 22 processes shared 6 cores with other work. Three of the six slow requests preceded the first restart, and one came 8 s after the partition had healed. We did not find their causes. The requests ended 2 s before the finalization, so this run needs repeating on idle cores.
  The cut-off region was upgraded meanwhile, and the finalization was refused until the partition had healed. In an earlier attempt it was also refused 5 s afterwards, because two nodes did not answer yet. The scenario's step now waits for the status.

`fault-tests/upgrade_restores.sh` passed: 0.3.0 restores the archive and the backup that 0.4.0 has written at version 6, the backup also after a finalization.

## What we got wrong

- **A rolling restart as fast as readiness allows is too fast.** A node was ready after 2 to 5 s, but a device notices a lost session only at its next keepalive. After two restarts it had lost both. A node of 0.3.0 cannot drain, so `cluster restart` waits 75 s before each.
- **A certificate is a format too.** The first run failed at once: 0.4.0 adds a common name to a connector's certificate, and 0.3.0 refuses that subject. No schema check could have seen it. The changelog has the step.
- **26 processes do not fit on 6 shared cores.** An acknowledgement took 2 to 4 s before the first restart, so that run was discarded, and the script has one region unless one is cut off.

## What remains

- A connector process cannot hand over its chargers' connections. A command that is sent just after its restart waits until the charger dials again.
- If a zone fails within a keepalive interval of the restart of a 0.3.0 node in another zone, some devices have lost both sessions.
- A member that goes back between the check and the raise stops at the raising entry, with an error that names the newer release.
