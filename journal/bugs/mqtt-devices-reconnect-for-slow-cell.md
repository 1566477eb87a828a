# A slow or stopped cell made all of a connector's MQTT devices reconnect

**Found by** `mixed-fleet.yaml` on a saturated machine, and provoked with 80,000 devices on 2 cores.

**How it showed.** Most MQTT devices had a cancel only after a minute, while CoAP devices and chargers had it within 20 s.

**Cause.** The connector left a sync unanswered for 8 s. A device reconnects after three timeouts, and the release waited for the handshakes of the whole fleet.

**Fix and cost.** The connector answers within a device's timeout, and postpones the next sync by a keepalive interval, unless it may itself be cut off. New firmware does not count that as a failure. The [journal](../overload-collapse.md#mqtt-devices) has the runs.

**Tests.** `MqttFallbackTest.staysConnectedWhileItsSyncsArePostponed`, `ScriptedRegionsTest.slowsADeviceToItsKeepalivesOnlyIfNoOtherProcessCouldServeIt` and `answersARelayedSyncWithUnavailableWithoutAMajority`.
