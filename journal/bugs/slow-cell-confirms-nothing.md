# A cell with slow disks confirmed no cancel

**Found by** an independent test of replication.

## How it showed

Each fsync of a cell's three voters took 1 s, and residents opted out twice a second. A cancel stayed `pending` for the whole 45 s, and the region was `unreachable`.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Ratis kept up to eight appends in flight, and a follower syncs each before the next. Above one entry per fsync, a standing queue formed, and every commit and barrier waited for it | One append in flight. The entries that wait at the leader share the next fsync | `SlowFollowerTest` |
| A read barrier waits for the newest entry's commit, and failed after 2 s. Status calls, reads and the region's own cancels need one | If a majority reports slow disks, a barrier waits as long as an append | `QuorumBarrierTest` |
| Each delivery of an event had 4 s, of which the long send window takes 2.1 s | It has the 30 s of a registry change. So has the read of local actions that precedes an exemption's confirmation | `ReconciliationTest.acknowledgesACancelThatARegionCommitsMoreSlowlyThanTheCallTimeout`, `acknowledgesAnExemptionAlthoughTheRegionListsItsActionsMoreSlowlyThanTheCallTimeout` |
| A failed status call made the center drop the exemptions and revocations in flight, and send them again | It waits for their own answers | `ReconciliationTest.keepsAnExemptionInFlightWhileTheRegionsStatusCallsFail` |

The tester's guess, that retries and hedged copies fill the log, was only a part: any two entries a second were enough.

## Measured

Seconds until the acknowledgement, on real processes on four cores of a busy machine, once each. The requests overlap.

| Each fsync | Cancel | Exemptions | Revocation | Cancel; exemption at the region's API | Reads there | State |
|---|---|---|---|---|---|---|
| 1 s | 3.5 | 4.6, 7.7 | 8.6 | 11.9; 7.8 | 8 of 8 | `ready` |
| 2 s | 5.3 | 7.1, 8.1 | 10.1 | 20.0; 17.3 | 8 of 8 | `ready` |
| 3.5 s | 9.6 | Over 45 | Over 45 | Over 45 | 0 of 8 | `unreachable` |

These runs still had 4 s for the read of local actions. With 3.5 s, a log counts as stalled, and its nodes are not ready.

## What failed

Without the longer barrier, cancels and exemptions at the center were acknowledged, but 6 of 8 reads at the region failed with 1 s per fsync, and with 2 s the region's own API took no cancel.

A longer timeout for every barrier was rejected by reading: a single node that is cut off from its leader would hold each client for 10 s instead of 2 s.
So was a longer timeout for the calls between two status calls, which would show a partitioned region as `ready` for 30 s.

## Cost

A follower no longer receives an append while it syncs the one before. Appends per second of three replicas in one JVM, alternating, on four cores that other work also used:

| Load | Before | After |
|---|---|---|
| 64 clients, 200 B | 1,481; 1,723; 1,456 | 2,737; 3,276; 1,597 |
| 4 clients, 200 B | 652; 822; 512 | 464; 701; 410 |
| 6 clients, 1 MiB | 75; 67; 65 | 53; 68; 40 |
