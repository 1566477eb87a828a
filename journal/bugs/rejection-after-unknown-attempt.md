# The CLI reported "nothing changed" after an attempt of unknown outcome

**Found by** an independent test of the clients, by reading, and reproduced in a test.

**How it showed.** One node closed the connection or could not confirm a commit, the next answered with status 401 or 429, and the command exited with 1.

**Cause.** The client reported only its last attempt.

**Fix.** It counts the attempts that may have reached a node and were not rejected. With any, status 401, 403, 429 or 500 of a change becomes `unknown`, with exit status 3.

**Cost.** An invalid token is reported as `unknown`, with that reason, if another node failed first.

**Test.** `ClientFailoverTest.reportsAnUnknownOutcomeIfARejectionFollowsAnAttemptThatMayHaveCommitted`.
