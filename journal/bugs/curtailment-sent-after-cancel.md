# A connector sends a curtailment after an acknowledged cancel

**Found by** an independent test of the connectors, and a review of the weakened promises.

**Symptom.** During a cancel's ramp, 17 of 17 devices that had lost their schedules got a new one. Apart from that, a process could send the old state for 8 s after any acknowledgement.

**Cause.** The batch adapter ignored that a ramp must start nothing. The acknowledgement waited for the nodes' send window, but not for the connectors' longer one.

**Fix.** A ramp only shortens what the vendor lists. After a cancel or an amend, the node raises a fence number. Each process discards its permissions to send, and repeats the number. The acknowledgement waits for that, or for a silent process's permissions to expire. The checker's bound for a vendor is 10 s shorter. See [the design](../equipment-obligations.md).

**Cost.** A process that is down delays the acknowledgement by 2.6 s, or 10.1 s for a vendor. So does an `external` program that does not repeat the number. For 2 s after a fence, a pushed curtailment needs a sync.

**Test.** `CloudAdapterTest.startsNoCurtailmentDuringACancelsRamp`, `ConnectorLinkTest.confirmsASendFenceOnlyAfterItHasWithdrawnEarlierPermissions`, the fence tests of `ConnectorHubTest`.
