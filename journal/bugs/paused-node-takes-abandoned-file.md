# A paused node took a file that its client had given up

**Found by** the review of the fix for [repeated imports](paused-node-repeats-import.md).

**How it showed.** A node that was paused before it read a request found the whole file in its socket, long after the client had imported it elsewhere under another key. It counted as the newest import, and could undo
later changes. A stale medical list could add a removed exemption again.

**Cause.** Nothing in such a request says when it was sent.

**Fix.** At the end of any uploaded file, the node reads once more from the connection, and drops the file if the client has closed it. A device import has drawn its start by then, so a later pause is covered by the earlier fix.

**Cost.** A client must keep its connection open until the response. A request that it pipelines behind a file ends the connection.

**Not covered.** If the close does not reach the node either, the request is one of unknown outcome, and can take effect late. A node that is paused after it has read a medical list can still add a removed exemption again, which curtails nobody.

**Test.** `SlowClientTest.takesAFileAfterAPauseOnlyIfItsClientStillWaits`.
