# A moved device gives up its region's nodes

**Found by** an independent test of the device protocol, with the shipped agent.

**Symptoms.** After an outage, 45 of 127 curtailed devices went back and forth between their former region and the one dead node of their own, and missed a cancel.
When only their own region returned from a power loss, 73 of 73 never tried it again.

**Cause.** After two failures of each learned node, the agent *replaced* its list with the bootstrap list, which names the former region. A redirect
kept the failure count, so the next single failure replaced the list again. The protocol's text and the example device did much the same.

**Fix.** The learned list stays. `BootstrapFallback` gives bootstrap nodes every other turn once each learned node has had two, and a reply or a redirect restarts the count.
Over CoAP a bootstrap node is only a candidate for a hello, so the sessions survive the outage.

A former region also helps firmware that follows the earlier rule: it recognizes a device that has come back, and its redirects omit a varying
minority of the nodes that the device ranks first. No server can help such a device while its bootstrap nodes are down.

**Cost.** A device whose learned nodes are all gone for good finds a bootstrap node more slowly, since those get half of its turns.

**Tests.** `MovedDeviceTest`, of whose 36 cases 22 failed before the fix; `DepartedDeviceTest`; `examples/test_mqtt_device.py`.
