# A feeder's event curtailed other feeders

**Found by** an independent test of input documents.

**How it showed.** After one 404 on `/vens`, or a grant during a poll, 9 of another feeder's 20 devices were curtailed until the next poll.

**Cause.** A server hides the targets that a query does not name. The poll read the grants once, and took any 404 for "no grants".

**Fix.** Before it applies an event with targets, the poll reads the grants again and requires them to be equal. A 404 for a list that the
server has returned before is a failure. A stored target that is no longer granted stays, if the scope would otherwise widen. Answers with
different modification times are no longer merged, which could give the union of old and new targets; that was found by reading and has no test.

**Cost.** A second read of the grants in a poll that changes such an event. To widen an event, the grid operator must leave the removed target granted.

**Tests.** `PollingTest.keepsTheScopeWhenAGrantIsUnreadableOrRevoked` and `keepsTheScopeOfAnEventWhoseTargetIsGrantedDuringThePoll`.
