# An exemption is acknowledged while equipment holds a curtailment

**Found by** an independent test of the connectors.

**Symptom.** After a move, a removal or a change of connector, an exemption was `acknowledged` with up to 12 minutes of curtailment left. So was a medical list of 100,000 rows whose first region had received its rows before the last was committed. Meanwhile one unreleased charger kept every import of its regions `pending`, and `exemption list` showed nothing.

**Cause.** The center asked the regions that the request was delivered to, and each looked at the devices that it then had under the restriction, with their present connector. An import asked about all restrictions.

**Fix.** The center names the request's own equipment, and asks every region that has owned one of those devices, or a member of its group, within a lease (`EquipmentCheck`). An import logs its devices with its completion, for replays. A change of connector stores the lease's end, and no other connector's confirmation shortens it. `exemption list` asks the same question. See [the design](../equipment-obligations.md).

**Cost.** After a change of connector, an exemption stays `pending` for up to 15 minutes. Two columns of the registry.

**Test.** `EquipmentReleasesTest`, `ConnectorEndToEndTest.keepsAnExemptionPendingUntilItsReleaseIsConfirmed`.
