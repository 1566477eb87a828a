# A header with a digit passed for the first row under a title

**Found by** an independent test of the fix for [titles](title-taken-for-header.md), by reading, and reproduced in a test.

**How it showed.** Under `Sorted by,Home ID`, the header `Home ID,ICD-10` was read as a row, and the diagnosis codes as homes.

**Cause.** `ICD-10` looks like an identifier. The two lines have the same shape as `Verified by,Home ID` above `Home ID,H-0`, which is an ordinary file.

**Fix.** The next row decides. If it has an identifier below the cell `Home ID`, the file is refused with the line.

**Cost.** None measured. Home identifiers without a digit do not trigger the rule.

**Test.** `CsvReaderTest.refusesAFileWithTwoPossibleHeaders`.
