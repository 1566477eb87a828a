# After a healed partition, two followers could not elect a leader

## How it showed

An independent test with random faults found it. A follower was cut off for 150 s, the links healed, and the leader crashed 5 s later. The site had no
leader for 56 to 79 s.

## Cause

The channels of Ratis have no keepalive, and we replaced one only on `UNAVAILABLE`. Those between followers sat in TCP's retransmission backoff.

## Fix

`VoteChannel` replaces a channel after 2 s without a reply, at most every 10 s, so that a slow TLS handshake can finish. A check for
`DEADLINE_EXCEEDED` alone would not do: an election cancels its requests before their deadline, so the waits of consecutive requests are added up.

## Cost

A new connection every 10 s to each silent voter.

## Tests

`ImpairedLeaderTest.followersElectLeaderAlthoughTheirConnectionsHaveStalled`.
