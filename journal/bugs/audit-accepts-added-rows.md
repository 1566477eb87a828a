# The audit passed exports with added rows

**Found by** an independent test of results: a forged table above the header of `rows.csv`, a version beyond the listed one, and an unlisted region all passed.

**Cause.** The audit used the lenient CSV reader, which skips title lines and other columns, and it opened only the directories that the manifests name.

**Fix.** The header must be on line 1 and have no other column, and every file below the export's top level must belong to a signed version. We rejected comparing bytes, which would fail an
export whose line endings a transfer has changed. Hidden files are ignored.

**Cost.** Notes must be kept beside `totals.csv`, not in a version's directory.

**Tests.** `AuditTest.locatesRowsOutsideTheSignedVersions`, `locatesLinesAboveAHeader` and `locatesAnAddedColumn`.
