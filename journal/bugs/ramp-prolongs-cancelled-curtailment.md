# Another event's ramp prolongs a cancelled curtailment

**Found by** an independent test of the device protocol.

**Symptom.** While devices were offline, event A was cancelled, and B selected some of them and was cancelled with a ramp of 10 minutes. Those devices got only B's release, and
went on with A's curtailment until its `release_at_ms`.

**Cause.** A device applied a release's time to whatever curtailment it held.

**Fix.** A release of another event ends the curtailment at once, in the agent, the example device and the protocol's rules. A release token names no event, so the
agent also applies this rule to the command that repeats the token's sequence number.

**Firmware of 0.2.0** still applies the ramp, and a sequence number fixes every field of its command. So a node first sends the release that the device has missed, under that release's own number, and the ramp once
the device has confirmed it. A device that does hold the later event ignores the older number, and its answer shows that. With the agent of 0.2.0 on real processes, 39 of 91 devices stayed curtailed before; now the slowest took 3.8 s.
We rejected an immediate release of unconfirmed devices by the leader: after a restart no device is confirmed, so the whole ramp would collapse.

**Not fixed.** For such firmware, after a restart. A token answers an unauthenticated request, so it must suit a device of either event, and withholding it would delay every ramp. A snapshot also lacks the earlier release.
A device that the later event took without a release in between has none to miss, and follows the ramp. A node also keeps only the last release, so a device that misses two later events with ramps gets a ramp first.
In an independent test, such devices continued for 1 to 3.5 minutes of a 10-minute ramp.

**Cost.** 4 bytes per device (calculated). A device whose confirmations of the later event were lost gets its ramp one retransmission later.

**Tests.** `ShadowRulesTest`, `ReleaseTokenTest`, `examples/test_mqtt_device.py` and `EarlierFirmwareTest`, whose cases with a token, a displacement and two later events are expected to fail.
