# A slow disk on the leader alone stopped its site

## How it showed

An independent test of replication delayed each fsync of the leader by 120 s. Every cancel got 503 for 60 s, devices stayed curtailed, and every node
reported ready.

## Cause

Ratis commits only up to the leader's own flush index, and keeps sending heartbeats. Nothing watched the leader's progress.

## Fix

One rule, `HandoverRule`, covers this and a leader without a [route](center-leader-without-route.md), a [clock](leader-without-clock.md) or
observations. Each voter reports its impairments in its status. The leader hands over to a voter that has been strictly less impaired for 3 s. The
order is strict, so a fault that all voters share moves nothing; the delay covers that they notice it at different times.

A log is stalled after 3 s without a flush, or 10 s without an applied entry, and its node is then not ready. Ratis refuses a transfer before the
first commit of a term and during a membership change, so the leader then asks the successor directly to stand for election.

## What failed

The first rule needed only one less impaired voter. An independent test of the fix gave the leader an fsync of 3.5 s while one of three voters was down, or while
the followers took 2 s. The leader handed over, no vote was stored within the election's timeout, and the cell had no leader for as long as the disk was slow. The
release had served slowly there. Each voter now reports whether its last flush outlasted a 250 ms sample, and a handover needs a majority whose flush did not.
Remembering a slow flush for a fixed time would either expire between two rounds, or let one delay on a follower keep a stalled leader.

That was not enough for an idle log: with 0.7 s per fsync on every center node and a leader without a route, nothing had been flushed since the disks slowed, and the
handover left the center without a leader. The leader now appends a no-op when a successor first appears, unless the disks are known to be slow.
With a no-op every 3 s while it waited, the case of slow followers failed again.

A third test found that samples 250 ms apart see only two in five flushes of 350 ms, which is already too slow for an election. The flush index is now sampled
every 50 ms, and a flush is slow from 150 ms on. That wakes each log's timer 20 more times a second.

## Cost

By its two delays, a handover starts about 6 s after the disk stalls. A disk that completes a write every 3 s keeps its leader.

## Tests

`FollowerAppendTest.leaderWithStalledDiskHandsOver`, `HandoverRuleTest`.
