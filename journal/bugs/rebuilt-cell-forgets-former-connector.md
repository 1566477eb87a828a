# A rebuilt cell forgot that a device had left its connector

**Found by** reading, and then reproduced in 9 of 9 homes by an independent test of the connectors.

**How it showed.** A vendor curtailed a device and stopped polling. The device was imported without its connector, and its region was rebuilt empty. The center and the region then acknowledged its exemption, with minutes of curtailment left.

**Cause.** Only the lost cell knew the former connector's lease. The new cell got the present record, which is that of a device that enforces its own expiry.

**Fix.** The center sets `has_former_connector` in the record when a device leaves a connector for equipment. While a lost log's lease can run, a cell counts every such device as unreleased, whichever connector confirms.

**Cost.** The flag is never cleared, so such a device's exemption stays `pending` for 15 minutes after any restore or rebuild of its region. It takes effect at once. A change before the upgrade from 44df8a5a sets no flag.

**Tests.** `FormerConnectorFlagTest` and `EquipmentReleasesTest.countsALostCellsLeaseIfTheConnectorChangedBeforeTheRebuild`.
