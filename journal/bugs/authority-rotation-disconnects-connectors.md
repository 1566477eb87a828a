# Replacing the authority disconnected every connector process

**Found by** an independent test of the operator's tools.

**Symptom.** After the documented replacement of the authority, no charger got a cancel.

**Cause.** A connector process reads its certificates when it starts, as a node does. The manual's rolling restart named only the nodes.

**Fix.** The rolling restart includes a region's connector processes.

**Cost.** None.

**Test.** None in the project. The finder's run passes with those restarts.
