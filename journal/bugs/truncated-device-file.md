# A truncated device file cleared a home

**Found by** an independent test of the clients, by reading, and reproduced in a test.

**How it showed.** A file that ended within its last row was acknowledged. That device lost its home and comfort limits, or was enrolled without them.

**Cause.** A missing cell counts as empty, because spreadsheets and people leave out empty cells at the end of a row.

**Fix.** A last row that lacks cells and a line break is refused if it clears a value of an enrolled device, or is the only short row of more than 10.
At first only stored columns counted. An independent test then cut a `home_id` that only ignored columns followed.
Refusing every such row would have refused many of the typed files in our own tests.

**Cost.** Such a file needs a final line break if it is complete. A cut within the last cell, or at the end of a row, cannot be detected.

**Test.** `ProtectiveImportTest.refusesADeviceFileThatIsCutOffInItsLastRow`.
