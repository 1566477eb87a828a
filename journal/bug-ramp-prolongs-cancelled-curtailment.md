# Another event's ramp prolongs a cancelled curtailment

**Found by** an independent test of the device protocol.

**Symptom.** While devices were offline, event A was cancelled, and B selected some of them and was cancelled with a ramp of 10 minutes. Those devices got only B's release, and
went on with A's curtailment until its `release_at_ms`.

**Cause.** A device applied a release's time to whatever curtailment it held.

**Fix.** A release of another event ends the curtailment at once, in the agent, the example device and the protocol's rules. A release token names no event, so the
agent also applies this rule to the command that repeats the token's sequence number.

**Not fixed.** Firmware that follows the earlier rule still waits for the ramp. A node cannot send it an earlier time, because a sequence number fixes every field of its
command, and the replicated state does not know what a device has confirmed.

**Cost.** None measured.

**Tests.** `ShadowRulesTest`, `ReleaseTokenTest` and `examples/test_mqtt_device.py`.
