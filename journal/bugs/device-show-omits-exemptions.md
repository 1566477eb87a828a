# `device show` listed no exemptions during a move

**Found by** an independent test of request histories.

**How it showed.** Between its release and its adoption, and after a removal, an exempt device was shown without exemptions. They were in force again at its adoption.

**Cause.** The center showed the list of a region that no longer owned the device.

**Fix.** It then lists the restrictions that it will send with the adoption.

**Cost.** None measured.

**Test.** `ProtectiveImportTest.showsTheExemptionsOfADeviceThatNoRegionOwns`.
