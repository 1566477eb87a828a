# A moved device gives up its region's nodes

**Found by** an independent test of the device protocol, with the shipped agent.

**Symptoms.** After an outage, 45 of 127 curtailed devices went back and forth between their former region and the one dead node of their own, and missed a cancel.
When only their own region returned from a power loss, 73 of 73 never tried it again.

**Cause.** After two failures of each learned node, the agent *replaced* its list with the bootstrap list, which names the former region. A redirect
kept the failure count, so the next single failure replaced the list again. The protocol's text and the example device did much the same.

**Fix.** The learned list stays. `BootstrapFallback` gives bootstrap nodes every other turn once each learned node has had two, and a reply or a redirect restarts the count.
Over CoAP a bootstrap node is only a candidate for a hello, so the sessions survive the outage.

A former region also helps firmware that follows the earlier rule: it recognizes a device that has come back, and its redirects omit a varying
minority of the nodes that the device ranks first.

**Open for that firmware.** With the agent of 0.2.0 against the present servers, in one run each, 1 of 127 devices missed the cancel in the first case, and 73 of 73 in the second. No server can help there:

1. A device acts only on a datagram that reaches it, and this one sends only to its bootstrap nodes, which are down.
2. Its own region has restarted, and so has no address for it. With a stored address, the home's router would still drop the datagram once the mapping has expired, and over MQTT no connection exists.
3. What a region can tell a device beforehand is a node list and a lease. A longer list only delays the replacement, and a shorter lease would end the curtailment of every device sooner in any outage.

The lease ends the curtailment within 15 minutes. Credentials that are exported after the move name the new region, and avoid it.

**Cost.** A device whose learned nodes are all gone for good finds a bootstrap node more slowly, since those get half of its turns.

**Tests.** `MovedDeviceTest`, of whose 36 cases 22 failed before the fix; `DepartedDeviceTest`; `examples/test_mqtt_device.py`. `EarlierFirmwareTest.releasesAMovedDeviceThatHasReturnedToUnreachableBootstrapNodes` is expected to fail.
