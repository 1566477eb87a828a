# A report was posted again while the server was still storing it

**Found by** an independent test of the connectors, with a server that stored a report 20 s after its request.

**Cause.** The next attempt came after one poll interval, and did not find the report yet.

**Fix.** After no answer, 502 or 504, the client goes on looking for the report, but posts it again only after 5 minutes.

**Cost.** A lost report is 5 minutes later. OpenADR has no idempotency key, so no fix is complete: a server that takes longer can still give two reports.
A sender logs a deadline before it posts, so a later leader waits too. They have the same `reportName` and content.

**Test.** `PollingTest.repeatsATimedOutReportOnlyAfterADelay`. `repeatsNoTimedOutReportAtOnceAfterAFailover` covers the failover.
