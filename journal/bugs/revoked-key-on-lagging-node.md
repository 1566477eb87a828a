# A lagging node accepted a revoked key

**Found by** a review of the fix for [uploads](lagging-node-stores-readings.md), and by an independent load test, in which a node pushed a release under a key 3.3 s after its rotation.

**Cause.** A node took the key generation from its own registry, after a single read barrier since its start.

| Use of the key | Result |
|---|---|
| An MQTT login | Fixed while the node has a majority. Every login waits for a barrier, as a refusal already did. |
| A pushed release, or a token | Kept. A node applies entries in order, so that release was committed before the revocation, and its holder cannot tell it from a delayed datagram. A barrier would delay every cancel. |
| A status | Open. The node records its time, its power and the confirmation of a command from before the revocation, and tells its peers. An opt-out names its key generation, and is rejected. |

**Why the status stays.** Heartbeats and confirmations take no barrier, and they are most of a node's messages. Holding each for one would also delay the confirmations that stop
retransmissions. Dropping them once a barrier is overdue would leave a window of 2 s, and make every device look offline during an election. Neither was built.

**Cost.** A login waits for one barrier, which starts within 150 ms. The first version closed a client that sent more than 4 packets before its CONNACK,
a limit that had applied only to refused keys. It is now 160 packets of the same total size.

**A regression.** A node without a majority at first refused every login. An independent test of this fix cut three voters apart for 50 s, and agents of 0.2.0 then got a cancel after 19 s at p90, against 3-6 s:
each refusal had raised their backoff. Such a node now accepts the keys that it has. It sends no curtailment and stores no reading, so a revoked key gains only what the table lists.

**Tests.** `LoginTest.acceptsAValidKeyWithoutAMajority`, `ignoresThePacketsOfAClosedConnectionWhoseKeyTheBarrierRevokes` and `ConnectionLimitsTest.answersThePacketsThatAClientSendsBeforeItsConnack`.
`LaggingNodeUploadTest.observesNoStatusUnderAKeyWhoseRevocationItHasMissed` and `LoginTest.acceptsNoKeyWhoseRevocationALaggingNodeHasMissed` were expected to fail.

**Fixed since.** A status now [waits for a barrier](../gateway-refusals-and-addresses.md#a-status-under-a-revoked-key). A node without a majority [still accepts the login](../remaining-access-issues.md), and serves it nothing.
