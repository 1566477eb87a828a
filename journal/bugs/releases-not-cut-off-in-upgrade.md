# Sites of two releases talked to each other during the upgrade

**Found by** an independent test of the operator's tools.

**Symptom.** With a region upgraded and the center on 0.2.0, the region was `ready`, and `results request` failed with status 400 for an unknown method version.

**Cause.** The services between sites kept their package version although their messages had gained fields, which an older site ignores.

**Fix.** The three services carry the center's format version, and a test ties the two together.

**Cost.** As the manual says, sites are cut off from each other until the center is upgraded.

**Test.** `ServiceVersionTest`.
