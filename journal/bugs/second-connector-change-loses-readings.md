# A second change of connector lost the first vendor's late readings

**Found by** a review of [the first fix](connector-change-loses-readings.md), and reproduced in a test of the gateway.

**How it showed.** After a change from A to B and then to C, the cell no longer listed the device to A, and refused its readings. A cancel did not wait for A's processes either.

**Cause.** One column held the former connector.

**Fix.** Before a change overwrites that column, the cell keeps its connector and time in `EarlierConnectors`. Each former connector has its own 48 hours, for the intervals up to its own change.

**Cost.** A map entry and a snapshot part for each device that has had three different connectors.

**Tests.** `ConnectorHubTest.takesEarlierReadingsFromAFormerConnectorAfterFurtherChanges` and `FormerConnectorsTest`.
