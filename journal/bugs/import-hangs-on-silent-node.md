# An import waited an hour for a node that had stopped

**Found by** an independent test of the clients.

**How it showed.** The node that served `exemption import` was paused after its first progress report. The command printed nothing and did not end in 120 s.

**Cause.** An upload had one timeout of an hour, both for sending the file and for silence in the response.

**Fix.** Once the response has begun, a minute of silence ends the command with exit status 3. A node reports at least every 30 s while it waits for a region.

That left a node that stops before its first report, because a node sends nothing while it checks the file. The client now probes `/health/live` on a second connection every 5 s
meanwhile. After four failures in a row it closes the upload and tries the next node. A shorter timeout for the upload would have ended a large file on a slow link.

**Tests.** `ClientFailoverTest.stopsWaitingForAnImportWhoseNodeAnswersNoProbe`. `ApiRequestTest` checks the two timeouts.
