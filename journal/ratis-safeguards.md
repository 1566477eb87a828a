# Making Ratis safe with old disks, retransmissions and leader changes

## Problem

Earlier research reproduced two ways in which Ratis 3.3.1 loses acknowledged entries: a voter that returns with an old
disk helps elect a leader without them, and a follower acknowledges a retransmission that it has not written. Reading
the source and testing found more. Each safeguard below was checked by removing it and running its test.

| Defect | Safeguard | Without it |
|---|---|---|
| A rolled-back voter forgets its promises | `RestartRule`, `VoteFilter` | Two nodes that lack an acknowledged cancel elect a leader |
| A retransmission is acknowledged before the first copy is durable | `AppendSerializer` | The reply comes while the log writer is still stalled |
| The leader never lowers a follower's match index | `FollowerAppender` resets it | An erased follower did not catch up within 25 s, in both tests that erase one |

## Wrong guess: a write is enough to restart replication

The research note said that a no-op through the leader makes it resend lost entries. In our build it did not. As we read
the source, the leader goes back only for a rejected request that starts exactly at the old match index plus 1, and
each rejected heartbeat moves it forward again. We lower the match index when a follower reports a shorter log.

## Two defects that only real processes showed

**A heartbeat committed entry 0.** In one of eight cold starts on a saturated machine, a node never caught up and stayed
at applied index 0. It had led the first term alone, so its entry 0 differed from the group's. Our first guess was that
the leader never backed up to index 0. It did. For a request without a previous entry, Ratis takes 0 as the verified
index where it should take -1, so a heartbeat made the node commit its own entry, and it then refused to replace it. We
cap the commit index of such requests. `FollowerAppendTest` fails without the cap.

**A replacement answered in the lost node's name.** We replaced a node under a new id at the same address. It caught up
before it was a member, and the membership change did not finish within 90 s. Ratis does not check whom a request is
for, so one machine could count as two voters. We check the addressee. Our test had given the replacement a new port;
it now reuses the old one.

## Five voters need more than three replies

With three voters a starting node hears from everybody. With five it hears from three of four, which intersects every
quorum that was *complete* before the query. It misses one that completes later: the silent node may be a leader that
still counts this node's forgotten acknowledgement, or a candidate that still counts its forgotten vote. So, unless all
voters reply, the node waits until old elections have timed out, and requires the reply of any leader that the others
name. That first version rested on timing, and we knew by reasoning of one gap in it, for a paused leader.

A five-voter model (`model/restart_five_voters.pml`) then showed that gap and a second one:

| Counterexample | Depth | Remedy |
|---|---|---|
| Leader L holds the acknowledgement of R and pauses. R restarts on an old disk. The others no longer name L, so R may vote. L resumes and commits with one more voter, A. R, B and C elect a leader without the entry. | 26 | Unless the leader of the highest term replies, the three repliers durably refuse that term |
| A paused candidate holds R's vote, resumes, and gets its third vote. R has voted for another candidate in the same term. | 19 | The transport discards a vote that arrives after the longest election timeout. We had assumed that the timeout in Ratis was enough, but only the candidate's own thread checks it. |

With both remedies the search is complete and finds nothing: 4,022,193 states in 12 s for two terms, and 83,911,233
states in 268 s for three (with hash compaction, which can miss states). Two of the five voters campaign in the model.
Neither counterexample was reproduced on real processes; the tests check the fence and the deadline themselves.

| Other option | Why not |
|---|---|
| A restarted voter never votes before it has caught up, unless all voters reply | Needs no clock, but after a power loss the group would wait for all five |
| Always fence | An election at every restart while one voter is down. With the leader's own reply, its last entry already bounds the forgotten acknowledgements. |
| Keep the fence in memory | The fencing voter may restart, hear from everybody, and accept the old leader again |
| The leader forgets old acknowledgements after a lease | A second rule that depends on clocks, inside the commit path of Ratis |
| Fence one term further, for candidates too | A silent candidate's term has no upper bound, since pre-votes raise nobody else's |

A voter with an empty directory is no evidence at all. If a majority is empty the group waits, although one intact disk
may hold everything, because nobody can show that it does.

## At most once without request identifiers

An append must survive a leader change without being applied twice. Options:

| Option | Why not |
|---|---|
| The retry cache of Ratis | Expires after 60 s and is lost with a snapshot |
| A table of request identifiers in every state machine | State to bound, snapshot and get right three times |
| Report "outcome unknown" at every failover | Every caller needs its own retry logic |

Instead each attempt names a term, and is void if it is appended in another. When the proposer applies an entry of a
later term without having seen its own, the attempt can never apply, and a new one is safe. The price: a connection
that breaks mid-call while the leader stays is not retried, and ends as "outcome unknown" at the timeout.

## Smaller findings

- While a follower was down, the leader's sender did not wait between attempts. A log line showed call number 587,266
  about 3 s into a term. That is one core per log, just when a cell is degraded. `FollowerAppender` now waits.
- From the source, not observed: the sender's wake-up signal is lost if it comes just before the wait, so we poll at 5 ms
  while the log is active. The apply thread has the same race with a 100 ms poll, which we cannot reach.
- From the source: the mechanism that orders follower appends runs on the common fork-join pool, where a verifier's
  parallel work could stall the control log. It is off, since appends are serialized anyway.
- From the source: Ratis discards its log before a received snapshot is fsynced, and swaps snapshot directories with two
  renames. `SnapshotStore` receives into its own directory, syncs, and publishes with one rename.
- Ratis takes snapshots on the apply thread. We never use that path: a background thread writes and then purges the log.
- Ratis never fsyncs a directory. The hook before each log flush lists the few segment names and syncs only if they
  changed. Real power loss was not tested.
- A pause of 60 s closes a Ratis server by default. We turned that off, so that a paused node rejoins by itself.
- Telling Ratis not to call `System.exit` also replaced the server's handler for uncaught exceptions with one that only
  logs. A log line at shutdown revealed it. We put the original handler back.

## Fifteen nodes on two cores

The election timeout of 0.5-1 s had to hold up on a small machine too. We pinned 15 nodes to two cores that other work
was also using (load 60 on 32 cores). They became ready after 154 s, at terms between 1 and 7, and no term changed in the
next 40 s without traffic. An earlier attempt, at load 150, was not ready after 100 s. We have no figure for two idle
cores, or under traffic.

## Guards that the compiler checks

The guards were two dynamic proxies that matched `"requestVote"` and two other names. With either vote guard disabled, all 48 replication tests
passed: in each test both sides had restarted, so the candidate's guard and the voter's guard covered for each other. The synchronous `appendEntries` had no guard
at all. It was harmless only because the gRPC transport never calls it.

| Option | Result |
|---|---|
| Keep the proxies, and look the methods up at start | A renamed method fails at start, not in the build. A new one passes unguarded |
| Subclass `GrpcServicesImpl` | It is final |
| **Forwarding classes** | 200 lines of forwarding. A renamed or new abstract method breaks the build, and the three guarded calls are abstract in the base class |

The new test starts one voter normally and the other with `accept-data-loss`, which opens that one's filter. Only the first voter's guards then prevent an election.
