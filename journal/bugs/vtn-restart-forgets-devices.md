# A restart of an OpenADR server hides its devices, and ends a ramp

**Found by** an independent test of the connectors.

**Symptom.** For up to 20 minutes after a restart, an emergency had 0 of 40 candidates. For about 1 s the server listed no or some targets. A restart in a ramp of 420 s returned 53 devices at once.

**Cause.** Only the process knew when a device had reported, and which curtailment it ran. It answered before it had listed all devices.

**Fix.** The answer to a first sync has the last contact, the confirmed number and the running curtailment, from the node's observations. A ramp's shadow keeps its action for that. Usage counts as contact. The server answers 503 until it has every device.

**Cost.** If both of a device's nodes have restarted too, it waits for its next report, and its ramp ends at once.

**Test.** `ConnectorHubTest.tellsANewProcessWhichCurtailmentARampEnds`, `ConnectorLinkTest.continuesARampThatAnEarlierAttachmentHasBegun`, `VtnAdapterTest.keepsADeviceReachableAcrossARestartWithoutANewState` and `answersNothingBeforeItHasEveryDevice`.
