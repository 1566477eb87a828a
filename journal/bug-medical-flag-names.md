# Some medical flags of a device file were ignored

**Found by** an independent test of input files.

**How it showed.** Rows with `Y` under `Life Sustaining Equipment`, `MBL` or `Critical Load`, or with the status `Moved Out`, were enrolled. The report only listed the columns as ignored.

**Cause.** `EligibilityColumns` recognizes such columns by name, and lacked these. Of two columns with one name, only the first was checked.

**Fix.** The pattern has these names and their relatives, such as oxygen, dialysis and priority services. Abbreviations match only as a whole
name, so `Assembly` is no flag, and neither is `Critical Peak`. Columns are found by position.

**Cost.** None. A list of names is never complete, so the report's ignored columns still need a look.

**Test.** `DeviceFileParserTest.refusesAnExtraColumnThatMayHoldAProtection`.
