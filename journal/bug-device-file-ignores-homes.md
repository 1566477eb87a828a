# `--device-file` ignored the file's homes

**Found by** an independent test of input files.

**How it showed.** `device exempt --device-file` with the columns `Home ID` and `Device ID` was acknowledged, and the homes' other devices were curtailed.

**Cause.** `DeviceSelection` took a file for a medical list only if it lacked `device_id`, or had a reason or an end. With `--reason`, with
`--site` and in `device opt-out`, it read `device_id` alone from any file.

**Fix.** Exemptions and opt-outs always read both columns, through `ExemptionColumns`. A move, removal or key rotation still reads only
devices, since widening those to a home is not the safe direction.

**Cost.** An opt-out from a device export now covers the homes too, and the homes count toward the 40,000 identifiers of a request.

**Test.** `HomesEndToEndTest.restrictsTheHomesOfAFileThatAlsoNamesDevices`.
