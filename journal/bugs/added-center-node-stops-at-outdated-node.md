# An added center node took a healthy region for cut off

**Found by** an independent check of clients' records, with a separate `cluster.yaml` on each host.

**How it showed.** One of a region's three voters was cut off from the others while a center node was added. The new node refused an event for that region, and ran an emergency for all regions without it.

**Cause.** That voter lacked the new topology, and answered `UNAUTHENTICATED`. `SiteClient` took that for the answer of the whole site, and tried the same node first in every call.
Tests missed it because nodes on one machine share `cluster.yaml`, which a node reads again for an unknown caller.

**Fix.** A site refuses a caller only when each of its nodes and each relay has. Until then the call goes on to the next, for every user of `SiteClient`.

**Cost.** A removed node's call lasts until its timeout if a node of the called site is down, and it asks a refusing node again meanwhile.

**Tests.** `SiteClientTest.skipsANodeWhoseTopologyLacksTheCaller` and `callsThroughAPeerIfNoNodeListsTheCaller`.
