# MQTT packets before the CONNACK were dropped when the client closed

**Found by** an independent test of the fix that makes [every login wait for a barrier](revoked-key-on-lagging-node.md).

**How it showed.** Clients sent CONNECT, a sync with the resident's opt-out and DISCONNECT, and closed without waiting. 20 of 20 opt-outs were not recorded.

**Cause.** The login was abandoned if the connection closed during its barrier.

**Fix.** If the node has the key at the close, it keeps the packets, checks the key again after the barrier, and handles them. The closed connection does not become the device's subscriber.

**Cost.** An authenticated device's packets outlive their connection by up to the barrier's 2 s. If the barrier times out, they are dropped, as after any refused login.

**Tests.** `LoginTest.recordsAnOptOutThatPrecedesTheConnackOfAClosedConnection`, which failed without the fix, and `ignoresThePacketsOfAClosedConnectionWhoseKeyTheBarrierRevokes`.
