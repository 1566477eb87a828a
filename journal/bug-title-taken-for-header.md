# A title was taken for the header of a medical list

**Found by** an independent test of the clients.

**How it showed.** With `Sorted by:,Home ID,` above the header, the import exempted the homes `Reason` and `oxygen` and exited with 0. The next event curtailed 7 to 8 of 15 listed homes.

**Cause.** The header is the first line with every required column, and a medical list requires only one.

**Fix.** If only one column is required and the next record with a value names it too, that record is the header. A later row that names it refuses the
file, unless it repeats the header. Taking the last such line would drop the first section of a file that has two.

**Cost.** A list with a cell that equals a column's name, such as `Home ID`, is refused with its line.

**Test.** `CsvReaderTest.neverTakesATitleThatNamesTheOnlyRequiredColumnForTheHeader`.
