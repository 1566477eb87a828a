# The suffix `utc` was read as local time

**Found by** an independent test of input files.

**How it showed.** With `--time-zone America/Chicago`, readings whose times ended in `utc` were stored 5 hours off, without a message.

**Cause.** `Timestamps` parsed the suffix in any letter case, but then tested for `UTC` alone.

**Fix.** The test ignores case, and a numeric offset takes precedence over the suffix. It costs nothing.

**Test.** `CsvReaderTest.parsesUnambiguousTimes`.
