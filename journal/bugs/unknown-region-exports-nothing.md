# `device export --region North` wrote an empty file

**Found by** an independent test of the clients.

**How it showed.** The export had only its header, and exited with 0.

**Cause.** The filter compared the name exactly, and accepted any.

**Fix.** The device list and export take a region in any letter case, as a device file does, and refuse one that the site does not have.

**Cost.** A filter for an unknown region now gets status 400.

**Test.** `HomesEndToEndTest.filtersDevicesByARegionInAnyLetterCaseAndRefusesAnUnknownOne`.
