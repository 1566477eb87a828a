# A title was taken for the header of a medical list

**Found by** an independent test of the clients.

**How it showed.** With `Sorted by:,Home ID,` above the header, the import exempted the homes `Reason` and `oxygen` and exited with 0. The next event curtailed 7 to 8 of 15 listed homes.

**Cause.** The header is the first line with every required column, and a medical list requires only one.

**Fix.** If only one column is required and the next record with a value names it too, that record can be the header (see below). A later row that names it refuses the
file, unless it repeats the header or is data. Taking the last such line would drop the first section of a file that has two.

**Cost.** A row with a cell such as `Home ID` and an identifier that could be a column name is refused with its line. So is a title such as `Sorted by,Home ID`.

**Test.** `CsvReaderTest.neverTakesATitleThatNamesTheOnlyRequiredColumnForTheHeader`.

**What failed.** The first fix took any record with the name in any cell for a header. An independent test of the fixes put `Home ID` into a `Verified by` column
of the first row: that row replaced the header, the homes `Phone` and `Letter` became exempt, and 4 of 12 listed devices were curtailed.
Now a record is data if it has an identifier with a digit in the required column. It replaces the header only if that is evidently a title: it has a label
such as `Sorted by:` or a single cell, or both name the same column. Every other case is refused with its line.
`CsvReaderTest.distinguishesARowThatNamesTheRequiredColumnFromAHeader` and `refusesAFileWithTwoPossibleHeaders` show it.
