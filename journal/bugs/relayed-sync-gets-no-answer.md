# Through an MQTT connector, a sync without a majority got no answer

**Found by** an independent test of the connectors. A node answers `unavailable`; the connector was silent.

**Cause.** The link repeats a request for 8 s and then fails it, and `RelayAttachment` had no handler for that.

**Fix.** The failure is answered with `unavailable`. That comes later than from a node, but devices accept late answers. A shorter timeout was rejected by reasoning: each failure makes the attachment sync again, which would add to an overload.

**Test.** `ScriptedRegionsTest.answersARelayedSyncWithUnavailableWithoutAMajority`.
