# A stopping node failed a call that another node could have answered

**Found by** `SharedPagesTest`, once, on a loaded machine: a request ended with `INTERNAL: RST_STREAM` just after a node was stopped.

**Cause.** `RpcServer.close` shut its executor down while gRPC was still closing the connections. A call that arrived in between was rejected, and gRPC reset its stream with a status that no caller retries.

**Fix.** The executor stops after the connections have closed.

**Test.** `SiteClientTest.failsEveryCallToAStoppingNodeAsRetryable`.
