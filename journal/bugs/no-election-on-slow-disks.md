# On slow disks no election ended, and a handover left the site without a leader

**Found by** three independent tests of replication: after handovers at fsyncs of 2 s, 700 ms and 350 ms, and after a leader's crash at 500 ms.

## How it showed

The term rose by one or two a second, and the site had no leader until its disks recovered. Cancels got status 503.

## Cause

A vote takes two fsyncs on the candidate and two on the voter, and Ratis's election timeout is fixed at 0.5-1 s. Two earlier fixes only kept a leader from
handing over on disks that looked slow, which moved the threshold and did nothing for a crash.

## Fix

The upper end of the random timeout grows with the replica's last fsync of a vote, and doubles after each election from the third on. Ratis has no interface for
that, so `BackoffProperties` replaces a field by reflection. The lower end stays: it also sets the interval of heartbeats, and Ratis reads the two ends one after the other.

A longer timeout alone would have broken the restart rule of five voters, which needs a bound on the age of a counted vote. So the bound stays. The candidate holds
the votes back until a majority has granted one. If that took too long, it requests them again and counts only those replies, which need no write. That is the election
which `model/restart_five_voters.pml` checks, after some duplicated requests.

Three more faults of a leader now lead to a handover, or prevent one:

| Fault | Before | Now |
|---|---|---|
| The leader accepts no connection, while its own work | It stayed leader, and no follower could forward a cancel | Followers call it each second. It hands over if a majority reports failure |
| Only the leader's fsync takes 0.2-3 s | Every read barrier was late, and no curtailment was sent | Three slow flushes in a row are an impairment |
| The successor lags | By reading, the leader refused proposals for 3 s per attempt | The successor must have the leader's log |

## Measured

Three voters on real processes, on a loaded machine. The leader is killed, and the others' fsyncs are delayed; one run each.

| Delay of each fsync | From the kill to an acknowledged cancel |
|---|---|
| 700 ms | 9 s |
| 3.5 s | 54 s |

## Cost

One status call per follower and second in each direction. After a long series of failed elections, a node can sleep for up to 2 minutes although the disks have recovered.

## Tests

`ImpairedLeaderTest.electsALeaderAlthoughEveryVoteIsSlow` and `handsOverIfNoFollowerCanConnectToIt`, `GuardTest.countsOnlyRepeatedVotesIfTheMajorityWasLate`,
`ElectionBackoffTest` and `HandoverRuleTest`.
