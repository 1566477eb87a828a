# An earlier removal in a region erased a pending medical list

**Found by** the deterministic simulation: seed 1001925 at 091f13dc, one of 6,000.

**How it showed.** A region applied a list's exemption, and was cut off before its reply reached the center. The exemption was removed at that region's API, and the list
was imported again at the center. The import skipped the row and reported `pending`, with "Delivery to the pending regions continues". After the link healed, the home was not exempt.

**Cause.** [An earlier fix](medical-list-erased-by-earlier-removal.md) skipped a row whose exemption was created after the last contact with the region, as one that the region could not know.
A lost reply looks the same as a lost request.

**Fix.** That exception is gone, and with it the second classification of rows. A row is skipped only if every region of its devices has answered, and its local actions are merged.

**Cost.** Each import during a partition adds one more copy of the cut-off region's rows. To end such a protection, all copies must be removed.

**Test.** `ProtectiveImportTest.addsAgainTheRowsThatACutOffRegionHasNotConfirmed`. `keepsAMedicalListThatFollowsARemovalInACutOffRegion` had asserted the unsafe skip, and lost that assertion. The seed passes with the fix.
