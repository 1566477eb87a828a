# A charger confirms its release, and its exemption stays pending

**Found by** an independent test of the connectors.

**Symptom.** An online charger that sent no samples accepted its release in 0.1 s. Its exemption was still `pending` after 60 s.

**Cause.** The node discarded the whole status of a device that its connector marked unreachable.

**Fix.** The node records the confirmation, and only omits the contact and the power.

**Cost.** None.

**Test.** `ConnectorHubTest.recordsTheConfirmationOfUnreachableEquipmentButNoContact`.
