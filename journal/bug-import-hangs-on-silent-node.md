# An import waited an hour for a node that had stopped

**Found by** an independent test of the clients.

**How it showed.** The node that served `exemption import` was paused after its first progress report. The command printed nothing and did not end in 120 s.

**Cause.** An upload had one timeout of an hour, both for sending the file and for silence in the response.

**Fix.** Once the response has begun, a minute of silence ends the command with exit status 3. A node reports at least every 30 s while it waits for a region.

**Not covered.** A node that stops before its first report is still awaited for an hour, because it sends nothing while it checks the file.

**Test.** `ApiRequestTest` checks only the two timeouts; a test of the behavior would take a minute.
