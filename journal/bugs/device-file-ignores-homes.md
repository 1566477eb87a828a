# `--device-file` ignored the file's homes

**Found by** an independent test of input files.

**How it showed.** `device exempt --device-file` with the columns `Home ID` and `Device ID` was acknowledged, and the homes' other devices were curtailed.

**Cause.** `DeviceSelection` took a file for a medical list only if it lacked `device_id`, or had a reason or an end. With `--reason`, with
`--site` and in `device opt-out`, it read `device_id` alone from any file.

**Fix.** Exemptions and opt-outs always read both columns, through `ExemptionColumns`. A move, removal or key rotation still reads only
devices, since widening those to a home is not the safe direction.

**Cost.** An opt-out from a device export now covers the homes too.

**Test.** `HomesEndToEndTest.restrictsTheHomesOfAFileThatAlsoNamesDevices`.

**What failed.** An independent test of the fixes found three faults in the first version:

- It sent every file with `home_id` to the import of medical lists, which a dispatcher may not use, so a dispatcher could not exempt a device export.
  Such a file is an ordinary exemption again, now with its homes (`permitsADispatcherToExemptAFileOfDevicesAndHomes`).
- It refused a `Customer` column as a near miss of `home_id`. Only names of a home or premise are refused now (`ignoresACustomerButNoPremiseInAFileOfDevices`).
- It refused over 20,000 rows with distinct homes. Sending devices and homes as two requests could [half apply the file](device-file-half-applied.md).
