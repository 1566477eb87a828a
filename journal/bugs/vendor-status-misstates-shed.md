# Status counts released groups, and omits renewed devices

**Found by** an independent test of the connectors.

**Symptom.** Status reported 0.51 MW of a true 0.11 after the batch adapter had released groups. Behind a compliant VEN it counted 3 of 141 curtailed devices after 16 minutes.

**Cause.** A confirmation was never withdrawn. A renewal was confirmed only by a state report, which a VEN need not send without a change.

**Fix.** An adapter withdraws the confirmation when the vendor lists no schedule, or reports a normal state. A served renewal of a running curtailment counts as confirmed, since the VEN must report its end if it missed it.

**What failed.** At first an excluded device became unreachable at once. The cell then presumed that it still shed, and replaced nothing: the rerun of the case still counted 141 of 29.

**Cost.** None.

**Test.** `CloudAdapterTest.tellsTheCellOfAGroupThatItHasReleased`, `ConnectorLinkTest.reportsThatAnExcludedDeviceHasReturnedUntilItIsReleased`, `VtnAdapterTest.countsACurtailmentAcrossRenewalsUntilTheVenReportsItsEnd`.
