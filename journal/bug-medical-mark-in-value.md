# A medical mark in the value of an ordinary column was ignored

**Found by** an independent test of the clients.

**How it showed.** With `Customer Class` set to `Life Support`, an import exited with 0, and 8 of 20 such devices were curtailed.

**Cause.** Values were read only in columns whose name suggests a flag.

**Fix.** A few unambiguous values refuse a row in any ignored column. They must start the cell, except `do not curtail`, so `Non-Medical` and `Medical Arts Apartments` pass. `Participation` and `Opt In` count as statuses.

**Cost.** One regular expression for each ignored cell, which was not measured.

**Test.** `DeviceFileParserTest.refusesAnExtraColumnThatMayHoldAProtection`.
