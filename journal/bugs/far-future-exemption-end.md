# A far-future end refused a medical list

**Found by** an independent test of input files.

**How it showed.** One row that ended on 12/31/2099 refused the file. For 12/31/2999 the message asked for `--date-format`, also when it was given.

**Cause.** Only the year 9999 meant no end, a request's times must be before 2099, and `DateFormat` knew only this century.

**Fix.** An end from 2099 on means no end, and a year of four digits may be in any century. It costs nothing.

**Test.** `ProtectiveImportTest.readsAFarFutureEndAsNoEnd`.
