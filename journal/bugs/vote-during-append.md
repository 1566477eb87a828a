# A follower voted during an append, and still acknowledged it

## How it showed

An independent test of known upstream defects (RATIS-2644) suspended one thread with a debugger. An acknowledged cancel was lost after the leader
crashed.

## Cause

Ratis checks the leader's term under its lock, and appends after releasing it. A vote in between is decided on the shorter log.

## Fix

`FollowerLog` holds that lock from the check until the entries are in the log. A change of role waits for threads that need the lock, so a leader or
candidate first gets an empty heartbeat outside it.

A second check of the term before the reply would also withhold the acknowledgement. We did not choose it, because the late append would still change
the log of a node that may lead by then.

## Cost

Heartbeats and votes wait while an append is copied into the cache, but not for its fsync. Not measured.

## Tests

`FollowerAppendTest.decidesNoVoteDuringAnAppend`.
