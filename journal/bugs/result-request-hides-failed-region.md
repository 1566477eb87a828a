# A result request waited minutes for a failed region, and then reported success

**Found by** the fault audits, where requests returned after 150 s and 197 s, and by an independent test of the console, where a paused region gave a green success.

**Cause.** The call to a region may take 5 minutes, and was retried for all of that time. A region that was already listed kept its version, and the response could not
be told from one in which nothing had changed.

**Fix.** While it waits, the center probes the region every 5 s, and gives up after a probe that gets no answer in 15 s. We rejected a shorter timeout, under which a large region
would never finish. The response lists `stale_regions`; the command exits with status 3, and the console warns.

**Cost.** One read barrier every 5 s during a computation.

**Tests.** `RegionResultsClientTest` and `SeveralRegionsTest.reportsAListedRegionThatWasNotRecomputed`.
