# Homes under `Account` and a life-support code under `LSE` were ignored

**Found by** the review of the fixes that had made ordinary files with these columns readable again.

**How it showed.** `device exempt --device-file` with `device_id,Account` left the other devices of those homes dispatchable. A device file with `LSE` set to `A` enrolled a life-support home without an exemption.

**Cause.** The names are ambiguous: an account can be a description, and `LSE` a load-serving entity. Refusing by name had refused ordinary files, so both were ignored.

**Fix.** The values decide. The CLI reads the devices of up to 16 rows, and refuses the file if such a column has a spelling of the device's own home. Under `LSE`, one letter or digit, a letter with a digit, or `LS`
refuses the row. Two letters pass, since grid zones have such names.

**Cost.** Up to 16 concurrent reads before the exemption, which wait for a region that is cut off.

**Tests.** `HomesEndToEndTest.refusesAFileOfDevicesWhoseHomesAreUnderAnotherName`; `DeviceFileParserTest.refusesAnExtraColumnThatMayHoldAProtection`.
