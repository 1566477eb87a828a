# A renamed group's curtailment was served after the import's acknowledgement

**Found by** a reading of the code.

**Symptom.** For about 9 s, an OpenADR server could list a curtailment under the group's former name, which the vendor may have given to other homes.

**Cause.** A change of group releases the device, but its acknowledgement did not wait for the connectors' send fence. The fence also left out a device's former connector.

**Fix.** An enrollment waits for the fence while one of its devices whose group has changed has yet to confirm its release. The fence includes former connectors.

**Cost.** In that time, a silent vendor's process delays the acknowledgement of that import by 10.1 s.

**Test.** `ControlLogTest.acknowledgesAChangeOfACurtailedDevicesGroupAfterTheConnectorsFence`.
