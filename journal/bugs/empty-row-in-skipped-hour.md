# An empty row in the hour that spring skips refused the file

**Found by** an independent test of input files, from a public report against another importer.

**How it showed.** An export with 24 rows for every day had no energy for 02:00 on the day of the clock change. `baseline compute` refused it whole.

**Cause.** `ReadingColumns` resolves the start of an empty row too, to place the rows of the repeated autumn hour.

**Fix.** A row with no energy and a local time that does not exist is skipped, by the import and by `baseline compute`. One with an energy is
still refused, since its time zone is probably wrong. It costs nothing.

**Test.** `ReadingColumnsTest.skipsOnlyAnEmptyRowInTheHourThatAClockChangeSkips`.
