# An empty import or export cell lost an export

## How it showed

An independent test of the fix for [rows without effect](premises-row-counted-without-effect.md) found that a correction with an empty `export_kwh` erased the stored export, and that a row with an empty `import_kwh` lost its export. Both had exit status 0.

## Cause

That fix made `LongCsvParser` read an empty export as 0, also in a correction. The parser had always marked a whole row as missing if its import was empty.

## Fix

Invariant: a filled cell is a value of its channel, and a correction's empty cell replaces no value. In an import, an empty `import_kwh` is 0 only beside a nonzero export. Beside an export of 0 it stays missing, since a false 0 would be paid as shed.

## Cost

None measured. No format changes.

## Tests

`PremisesMetersTest`: `keepsTheChannelThatACorrectionLeavesEmpty` and `readsAnEmptyImportAsZeroOnlyBesideANonzeroExport`.
