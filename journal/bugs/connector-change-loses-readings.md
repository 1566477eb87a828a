# A change of connector lost the former vendor's late readings

**Found by** a reading of the documented limits.

**Symptom.** A device that changed its connector after an event was not paid for the intervals that its former vendor published later.

**Cause.** The cell refused every request of the former connector.

**Fix.** For 48 hours the cell lists the device to it, answers its syncs with a release, and stores the intervals that ended by the change. Its reports of the device's state do not count.
The interval of the change is left to the new connector, since the former vendor may have seen only a part of it.

**Cost.** One column, and the link's fields `has_departed` and `readings_end_ms`. [A second change](second-connector-change-loses-readings.md) needed more.

**Tests.** `ConnectorHubTest.takesOnlyEarlierReadingsFromAFormerConnector` and `givesAFormerConnectorOnlyARelease`.
