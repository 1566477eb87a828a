# The proof of a moved device showed only one of its rows

**Found by** an independent test of results. A control of north moved to south and shed 71 Wh there. Its proof was north's row of 0 Wh, and passed the audit.

**Cause.** The command line and the console stopped at the first region that had a row.

**Fix.** Both ask every region, show treated rows first, and give the sum. The JSON keeps `device` and adds `other_regions`, so older proofs stay valid. The audit checks each row
and names the regions of its sum. A region that does not answer is reported, with exit status 3.

**Cost.** One request per region. The Merkle tree is ordered by device index, so a proof cannot show that a region has no row; an export does.

**Test.** `SeveralRegionsTest.provesTheRowsOfADeviceInEveryRegion`.
