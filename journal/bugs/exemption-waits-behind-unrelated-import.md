# Exemptions waited behind unrelated imports

**Found by** an independent test of the connectors with a paused OpenADR process.

**Symptom.** After one curtailed device had changed its group, every import of the region took 10 s. An exemption that followed one was acknowledged after 9.3 s instead of 0.4 s.

**Cause.** An import waited for the connectors' send fence while any device with a changed group had yet to confirm its release.

**Fix.** It waits only if such a device is among its own.

**Cost.** None. A change that directly follows the regrouping import still waits behind that one.

**Test.** `ControlLogTest.acknowledgesAnImportOfOtherDevicesWithoutTheConnectorsFence`.
