# How soon a cell replaces a silent leader

## Problem

A region's leader may lose power at the instant of a request, and the worst region must still be reached in 4 s. The election
timeout is 0.5-1 s, so we expected a new leader after about 0.6 s. The log's benchmark had shown 0.7-2.0 s, and a cancel on real
processes waited 1.46 s for one.

The cause is in the follower's timer of Ratis. It sleeps for one random timeout, and only then tests whether the leader has been
silent for that long. If not, it sleeps for another whole timeout. A failure is therefore noticed after one to two timeouts. Then
the candidate opens its first connection to the other follower, with a TLS handshake. If both stand during that time, the vote is
split, and because the dead node never answers, each waits a further timeout.

## Options

| Option | Verdict |
|---|---|
| Timeouts of 0.3-0.45 s | Not built. Heartbeats rise by two thirds, and a leader steps down after the longest timeout without replies, which a full collection exceeds. |
| A short deadline on vote requests | Not built. Ratis answers a failed vote with a new timeout either way. |
| Force an election after a fixed silence | Not built. A forced election skips the pre-vote, so one follower with a bad link would depose a healthy leader. |
| **The same, after a pre-vote of our own** | Chosen: `FailoverTrigger`. |

Followers act 0.6 s, 0.7 s and so on after the last heartbeat, in the order of their identifiers, so they do not split the vote. A
follower with a shorter log gets no pre-vote, and the next one stands. The same pre-vote, sent every 20 s and ignored, keeps the
connection open and its code loaded. The timer of Ratis remains as the fallback.

## Measurements

Milliseconds from the operator's send, with a silent power cut at that instant. 15 processes and the simulator on one 8-core
virtual machine, with round trips of 10-40 ms to the center. Each value is one run, from the `stage=` log lines; the runs had
100,000 devices, or 5M enrolled and 200,000 online.

| Until | Before | After |
|---|---|---|
| A new leader | 931, 993, 1063, 1456 | 548, 601, 612, 818 |
| The cancel is applied on both survivors | 1052, 1574 | 609, 668 |
| The first round is applied on both survivors | 1146, 1170 | 734, 974 |

The log's benchmark now shows 0.47-0.68 s until the first commit of the next term.

The election itself takes 140-330 ms of that: two fsyncs, new connections for heartbeats, and a leader's code that has never run.

The center had sent a quote to a second node only after 400 ms. When the silent node was the one that it preferred, that delayed
the other three regions too (446 and 457 ms until the quotes were in, against 60-80 ms). Quotes and deliveries now go to the next
node after 120 ms. A cancel's answer always takes longer than that, so each cancel costs two more small log entries.

## The price

A leader that pauses for 0.6 s is now always replaced, where the random timer often let it continue. We saw it once, when
a heap histogram stopped a leader. An election loses no entry and does not stop barriers.

## With six voters, when a zone is lost

**Problem.** With the leader's zone paused, 3 of 12 elections of 0.3.0 took 1.2 to 6 s ([the study](reports/control-path.md)). The study proposed to repeat a failed pre-vote at once.

`fault-tests/failover_time.py` pauses the leader's zone 40 times, and reads the next leader's log. With the `INFO` log of Ratis, a slow election looked like this:

| Time, s | Candidate | Voters' answers |
|---|---|---|
| 0.43 | north-2 | 5 and 6 grant; 3 still has a valid leader |
| 0.66 | north-3 | 2 grants; **5 and 6 refuse: "still has a valid leader"** |
| 0.71 | north-5 | 3 grants; 2 and 6 refuse |
| 0.92 | north-6 | All refuse |

**Ratis counts a granted pre-vote as contact with the leader.** A voter that has granted one refuses every other for 0.5 s. Four voters are left and all four are needed, so each failed attempt spoils the next, until the timers happen to align. With three or five voters that hardly shows. Repeating at once would have made it worse: each repetition renews the refusals.

| Option | Verdict |
|---|---|
| Repeat a failed pre-vote at once | Not built, for that reason |
| Grant every pre-vote once the leader is silent | Not built. Two candidates then pass together and split the vote, and the paused voters never answer, so each waits a whole timeout |
| Time slots by the wall clock | Not built. It depends on the servers' clocks, and an election under load outlasts a slot |
| **Grant only to a candidate that precedes the voter,** by log and then identifier | Chosen: `PreVoteOrder` |

The first live voter gets every pre-vote, and repeats its attempt after 25 ms. A voter that has granted one stops standing itself, so with five live voters the second cannot pass beside the first. After 1.5 s of silence Ratis decides alone again, since the first voter may be unable to win.

| Seconds until the new leader is ready, 40 trials | Median | 90% | The slowest three |
|---|---|---|---|
| 0.3.0 | 0.59 | 1.33 | 2.82, 3.12, **8.96** |
| Ordered pre-votes | 0.56 | 0.67 | 0.72, 0.75, **1.27** |

The runs were consecutive, on a machine with a load average of 40 to 85. The timer of Ratis can still fire first on the best voter, which then waits a timeout of its own after one refusal. We take that for the cause of the 1.27 s, and did not trace it.
