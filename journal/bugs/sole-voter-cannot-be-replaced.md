# A site's only voter could not be replaced

**Found by** an independent test of replication.

## How it showed

After `cluster add-node --replace`, `log set-members` always failed with "This node has not caught up since its start".

## Cause

`--replace` removed the old voter from `cluster.yaml`. The command then had no member to send its request to. Sending it to the old voter would not have sufficed: the new
node accepts no append before a voter in its own configuration has answered.

## Fix

The only voter stays in `cluster.yaml`, with a marker file. `set-members` adds the new node, removes the old one from the file, and then from the logs.

By reading, that last step had a race. A node that is removed from the control log exited within 250 ms, and the readings log of two voters still needed its
acknowledgement. A node whose Raft server has closed itself now stops answering at once, but exits only after 10 s.

## Cost

Bundles have to be made a second time, after `set-members`.

## Tests

`SoleVoterReplacementTest`.

## A regression

An independent test of this fix gave up a replacement, and later enlarged the site. The mark was still there, so `set-members` removed the running voter, and a cancel stayed pending.
The mark now names the successor, and counts only while that is a voter in `cluster.yaml` (`PendingReplacementTest`).

The first test intercepted only the control log's fatal error, so the removed node's readings log ended the test's process 10 s later. Both logs now stop a node through its runtime.

**A second regression.** An independent test of the core corrected a successor's host by replacing it too. The mark lapsed with it, `set-members` kept the old voter, and the cell lost its quorum when that was stopped.
`add-node --replace` now passes the mark on. Test: `PendingReplacementTest.removesTheVoterOnceItsSuccessorHasBeenReplacedToo`.

**Replacing the marked voter again.** It was no longer the only voter in `cluster.yaml`, so the command removed it, and with it the only source of the logs.
The command now refuses, and says to replace the successor instead. `PendingReplacementTest.refusesASecondReplacementOfAMarkedVoter` failed without that.
