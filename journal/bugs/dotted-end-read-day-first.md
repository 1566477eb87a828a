# A medical list's end with dots was always read with the day first

**Found by** an independent test of the clients.

**How it showed.** `12.01.2028`, meant as December 1, ended an exemption on January 12. With slashes, the file was refused.

**Cause.** `Timestamps` takes a date with dots for the European form, although `--date-format` allows both orders for it.

**Fix.** An end with two different numbers of at most 12 needs `--date-format`, unless another date of the file shows the order. Files of readings keep the European form as their default.

**Cost.** A European list in which no day exceeds 12 now needs the option.

**Test.** `CsvReaderTest.refusesAnEndWithDotsWhoseOrderOfDayAndMonthIsAmbiguous`.
