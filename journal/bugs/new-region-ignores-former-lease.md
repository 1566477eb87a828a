# A device's new region acknowledged an exemption under the former region's lease

**Found by** an independent test of the connectors. A vendor curtailed a device and stopped polling, and the device lost its connector and moved. The new region's own API acknowledged its exemption at once, with 6 to 11 minutes of curtailment left.

**Cause.** The center asked each recent owner for unreleased equipment. A region asked only the regions with a member of the device's group.
Otherwise it relied on the periods that came with the device, which it counted only for present equipment, and which lack a lost log's leases.

**Fix.** Both ask the recent owners, by `OwnershipPeriods.listRegionsAfter`. We first asked only about present equipment, which would have missed two of the three triggers.

**Cost.** For 15 minutes after a move of any device, a local exemption stays `pending` if the former region is unreachable. It takes effect in the new region at once.

**Test.** `EquipmentReleasesTest.asksARecentFormerRegionForALocalExemption`.
