# A restored center listed an exemption that its region lacked

**Found by** an independent test of the operator's tools.

**Symptom.** A removal at north's own API was lost with the cell and then with the center. The center listed 20 homes as exempt, and north
curtailed 8 and 12 of them.

**Cause.** The recovery only added what cells had, and resent nothing from the backup.

**Fix.** It resends each restriction that a cell lacks for one of its devices. No site has a record of the removal, so the exemption is
kept. A removal that the cell still has takes effect again at its merge.

**Cost.** An operator may have to repeat a removal.

**Test.** `SiteLossTest.resendsAnExemptionWhoseRegionalRemovalBothSitesHaveLost`.
