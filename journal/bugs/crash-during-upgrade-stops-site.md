# A crash between two steps of the upgrade stopped a site's other nodes

**Found by** an independent test of the operator's procedures.

**Symptom.** A follower crashed after `/opt/gridshed` had been switched on every host, and started upgraded beside two nodes of 0.2.0. A cancel at that node was committed in format 4, and both others exited.
Nothing was lost, and they came back upgraded.

**Cause.** The manual switched the link long before the planned restart.

**Fix.** It now switches the link once the host's node is stopped. A host that runs nodes of two sites keeps the risk for its second site.

**Test.** None, since no code changed.
