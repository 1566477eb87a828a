# A vendor's outage makes an event replace its shed

**Found by** an independent test of the connectors.

**Symptom.** A minute into the outage of a vendor with all water heaters, the true shed was 2.45 MW for a target of 1.8. Status showed 1.9 MW, no silent device and no alarm.

**Cause.** The stratum's controls fell silent with it. Without controls, the estimate counted only the devices with a recent report.

**Fix.** It counts every device that is presumed curtailed, as it does with controls, and so also the silent part.

**Cost.** None.

**Test.** `TargetHoldTest.replacesNoShedOfAStratumThatFallsSilentWithItsControls`.
