# The agent's MQTT backoff delays a cancel

**Found by** two independent tests, of the device protocol and of client histories.

**Symptom.** After an outage that they had not noticed, curtailed MQTT devices needed up to 36 s to make contact, and 58 s after their cell's power loss. P4 promises about 5 s.

**Cause.** The backoff grew to 32 s whatever the device held. CoAP and the example device had a limit of 5 s.

**Fix.** While it holds a curtailment, the agent waits at most 5 s after a refusal, and at most 1 s after a timeout, which has already spaced the attempts.

**Cost.** Curtailed MQTT devices repeat their TLS handshakes more often during an outage.

**Not fixed.** On a link that loses most packets, contact takes as long as the losses dictate. A silent node still costs one connect timeout of 10 s.

**Test.** `MqttFallbackTest.keepsItsBackoffShortWhileCurtailed`.
