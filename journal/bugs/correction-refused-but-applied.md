# A correction was reported as refused, and applied

**Found by** an independent test of the clients. While one center node was busy with four files, `readings correct` exited with status 1, and the corrected value was stored.

**Cause.** The idempotency key gave the upload a hedge delay of 1 s, so a slow file also went to the next node. That node's limit was a final 409, which the client reported while the first attempt ran on.

**Fix.** The limit is a 429, as for other imports, so the client waits for its first attempt. We kept the hedge, without which a paused node would hold a file for an hour.

It costs nothing.

**Test.** `ReadingsCommandTest.answersAFileAboveTheLimitWithAStatusThatIsNotFinal`.
