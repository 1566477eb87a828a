# A new leader that was behind in applying stopped its site

**Found by** a comparison with the defects that Ratis has fixed since 3.3.1 (2311).

**How it showed.** On real Ratis, two followers needed 200 s for their backlog, and the leader transferred its leadership. An append at the former leader, which had applied everything, timed out after 90 s.

**Cause.** A leader refuses proposals until it has applied the first entry of its term. Elections compare logs, not applied entries, and a replica that applies slowly but steadily did not count as stalled.

**Fix.** A replica reports the failed duty `apply_backlog` while an entry is not applied 2 s after its commit. The existing rule then hands over, and avoids such a successor.

A leader that accepts proposals does not report it. Its backlog may come from a leader's own work, such as computing results, so leadership would circle.

**Cost.** Requests still wait about 5 s. If every voter has a backlog, they wait for the first that ends.

**Test.** `ImpairedLeaderTest.newLeaderThatIsBehindInApplyingHandsOver`.
