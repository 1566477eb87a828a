# Leads on replication, and what became of them

These come from reading Gridshed and Apache Ratis 3.3.1, and from earlier fault tests. "By reading" means that nothing was run.

## Defects that Ratis has fixed since 3.3.1

| Defect | Outcome |
|---|---|
| 2902: a failed purge is ignored | **Reproduced and fixed.** With an old segment left behind, the node refused to start: "Found a gap between logs". A start now deletes segments before a gap that the snapshot covers. `SnapshotTest.startsAlthoughAPurgeHasLeftAnOldSegment` |
| 2821: a race fails an assertion, and a sender restarts | The race was not reproduced, and Ratis restarts the sender itself. Its lasting effect is **fixed**: the follower lost its caught-up mark. See the first lead below |
| 2761: an election locks the wrong object | Not reproduced. Two writes of the term could overlap for as long as an fsync takes. A candidate now refuses a higher term while it writes its own (`GuardTest.refusesAHigherTermWhileACandidateWritesItsOwn`). By reading, a window of microseconds remains, and costs an election |
| 2646: a leader steps down late after a higher term | **Refuted by reading** as more than a delay of one queued event. A follower with a higher term acknowledges nothing, barriers do not trust leadership, and proposals are repeated in the next term |
| 2311: leadership goes to a follower that is behind in applying | **Reproduced and [fixed](bugs/new-leader-behind-in-applying.md)** |
| 2644, 2645 | Fixed earlier: `FollowerAppendTest.decidesNoVoteDuringAnAppend`, and `LocalReplica.checkTermIsStored` |

## Other leads

| Lead | Outcome |
|---|---|
| A non-voter that was added in this term and is down makes every later membership change fail | **Reproduced and fixed.** Ratis never marks it as caught up; the leader now marks every member, by reflection. `MembershipTest.addsANodeWhileANewNonVoterIsDown` |
| `set-members` with another address under the same identifier succeeds and changes nothing | True by reading, and **fixed**: the request is refused, and names `add-node --replace`. `SoleVoterReplacementTest` |
| A leader that accepts no connection stays leader | **Reproduced and [fixed](bugs/no-election-on-slow-disks.md)** |
| A handover to a voter that lags blocks proposals | **[Fixed](bugs/no-election-on-slow-disks.md)** in the rule; not reproduced on real logs |
| A full write queue holds the log's lock, so a stalled leader never hands over | **Not reproduced.** With the leader's writer blocked and 6,000 proposals of 20 kB, it handed over, and an entry committed after 6.6 s |
| A leader that reads a corrupt segment logs nothing | [Fixed](bugs/one-flipped-bit.md) earlier |
| Transfer records exceed an entry; a page of audit records exceeds a response | Fixed earlier: `LargeDeliveryTest` |
| Interrupted transfers leave partial copies | Fixed earlier: `SnapshotStore.deletePartialTransfers` |
| An installation drops a queued purge, and the next start finds a gap | **Fixed** with defect 2902, whatever left the segment |
| After an installation, a node votes by its stale log | **Refuted by reading:** a snapshot has only committed entries, and `FollowerLog` truncates a log that contradicts it |
| A follower exits if it installs a snapshot while its matching log is longer | Fixed earlier: `FollowerLog.installChunk` skips that snapshot |
| A crash between the truncation and the rename of a segment | Fixed earlier: `StoredLog.finishInterruptedTruncation` |
| A voter that restarts in only one half of a joint membership does not vote | **Refuted by reading:** Ratis starts it uninitialized, and `InitializingVoter` votes for it |
| A delayed append removes later memberships from memory | Fixed earlier: `FollowerLog.acknowledgeRetransmission` |
| The restart rule checks no quorum if the newest reply has no voters | **Refuted by reading:** a log begins with a membership, and a snapshot carries one, so only a replica without entries has none |
| A voter on an old disk replays through a later period with one voter (3, then 1, then 3) | **Reproduced and [fixed](bugs/replay-of-sole-voter-period.md)** |
| A former sole voter has a `cluster.yaml` as old as its disk | Outside the [fault assumption](../docs/internals/replication.md#what-a-node-does-when-it-starts): its files are those of a sole voter, and name nobody to ask |
| Each center node lacks the route to another region, so one region gets no delivery | **A known issue.** Only the leader delivers (`ReconciliationTest.deliversACancelFromAFollowerWhileTheLeaderLacksTheRoute`). It takes a fault on every center node, and the region's own API still takes cancels. Deliveries by every node would triple the entries of each event, and the outbox needs one sender |
| The deterministic simulation has no handovers | True, and no bug of the product. It has its own Raft, whose leaders change by crashes and partitions; `ImpairedLeaderTest` and `LeaderHandoverTest` run real logs |
| With an fsync of 3.5 s on all voters, every node reports that it is not ready, although the site serves | **Refuted.** Under two writes a second, such a cell [refused every read](bugs/slow-cell-confirms-nothing.md), so the report is right |

## Three voters, one down and another restarting

No fix keeps the restart rule. The restarted node cannot tell whether its disk is old. If it is, and the node that is down has an entry that only those two acknowledged,
the two that run would elect a leader without it. The inputs are the same as with an intact disk. Five voters do not have the problem.

A deployment has no default size: `cluster init --hosts` makes a voter of each host that it is given. The default of three applies only to a cluster on one machine, which shares its
disk anyway. The deployment guide's example now has five hosts for the center too. `RestartTest.twoOfThreeVotersServeAfterOneOfThemRestarts` remains an expected failure.

## Random faults on real processes

`fault-tests/random_replication_faults.py` ran at 091f13dc for 30 minutes with three voters, and 30 with five. It found no violation in 252 recoveries of a node, and in
9,741 cases of exemptions, 24,165 of devices and 8,577 of readings. All replicas ended with the same state.
