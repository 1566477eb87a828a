# A quoted separator in a CSV header shifted the columns

**Found by** an independent test of input files, from public reports against other CSV readers.

**How it showed.** With a column `"Name (Last, First)"`, a device file stored the feeder as `home_id`, and a medical list exempted the reason
as a home. With `"Demand (kW, peak)"`, a readings file stored 9 Wh for 600. Every command exited with 0.

**Cause.** `CsvHeader` split the header at each separator, while Jackson parsed the rows with their quotes.

**Fix.** One parser reads both. The header is tried under each separator from a marked position, so that a title with an unclosed quote
consumes nothing, and a quoted name may span lines.

The first separator that yields the required columns is not always right. `home_id;;` is one column under a comma, and its normalized name
is still `homeid`, so the old reader took `h1;;` for a home. The candidate with the fewest leftover quotes now wins, and then the one with the most columns.

**Cost.** A header is limited to 1,048,576 characters, and a malformed one is no longer repaired by trimming its quotes.

**Tests.** `CsvReaderTest`: `readsTheSameValuesWhateverQuotedNamesTheHeaderHas` (a property), `readsEverySpellingAlike` and `findsTheSeparatorOfOneColumnBesideEmptyOnes`.
