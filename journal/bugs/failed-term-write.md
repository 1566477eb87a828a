# A failed write of the term was neither logged nor fatal

## How it showed

An independent test of known upstream defects (RATIS-2645) made one write of a follower's `raft-meta` fail. The node carried on, although a failed
write is documented to stop it.

## Cause

Ratis raises its term in memory first, and passes the error only to the peer.

## Fix

A node stops if its stored term has been below its current one for 10 s, with no write in progress. A later successful write within that time clears
the condition.

## What failed

The first version compared the two terms under the lock of Ratis, and stopped healthy nodes in the middle of an election: elections write the term
under another lock (RATIS-2761). A new test and the first runs on real processes showed it.

## Cost

None known.

## Tests

`FollowerLogTest.stopsWhenTermCannotBeWritten`.
