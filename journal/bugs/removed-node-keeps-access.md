# A removed node's certificate was accepted until it expired

**Found by** reading the deployment guide, which said so.

## Cause

The RPC port and the logs' ports checked only the authority.

## Fix

Each call is checked against the subject of its certificate. A list of the configured nodes alone would break the documented replacement in three places:

| Step | Rule |
|---|---|
| The new node calls nodes that have not restarted | A node reads `cluster.yaml` again when it sees an unknown subject, at most once a second |
| It asks the voters for their status before it is a member | That one call, which changes nothing, stays open on a log's port |
| It catches up from the leader that it replaces, which its file no longer lists | A replica accepts the log's members, and every node of the authority until its first catch-up has ended |

A list of revoked nodes would need none of these rules, but nothing records a node that is deleted from the file by hand.

## Cost

A removed node is refused only after the rolling restart. Its bundle still has the token and device secrets, which need their own rotation.

## Tests

`RemovedNodeEndToEndTest` and `RaftLogTest.refusesACallerThatIsNeitherKnownNorAMember`. `fault-tests/random_replication_faults.py` replaces running and dead nodes.
