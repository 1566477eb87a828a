# Some medical flags of a device file were ignored

**Found by** an independent test of input files.

**How it showed.** Rows with `Y` under `Life Sustaining Equipment`, `MBL` or `Critical Load`, or with the status `Moved Out`, were enrolled. The report only listed the columns as ignored.

**Cause.** `EligibilityColumns` recognizes such columns by name, and lacked these. Of two columns with one name, only the first was checked.

**Fix.** The pattern has these names and their relatives, such as oxygen, dialysis and priority services. Abbreviations match only as a whole
name, so `Assembly` is no flag, and neither is `Critical Peak`. Columns are found by position.

**Cost.** None. A list of names is never complete, so the report's ignored columns still need a look.

**Test.** `DeviceFileParserTest.refusesAnExtraColumnThatMayHoldAProtection`.

**What failed.** The first pattern refused any value under `LSE` and under most names with `critical`. An independent test of the fixes had files refused for a load-serving
entity, `Critical Firmware Update`, `Critical Temp` and `Priority Load Group`. Firmware and temperature columns are now no flags. Under an ambiguous name the value decides:
`Y` or a medical term refuses the row, and a company, date or group number does not (`acceptsAnExtraColumnWhoseNameResemblesAFlag`).
