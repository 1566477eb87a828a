# Two stray quotes dropped the rows between them

**Found by** an independent test of the clients.

**How it showed.** In a tab-separated medical list, one reason began with a double quote, and a later one ended with an inch mark. The import was acknowledged, 14 of 20 homes were not exempt, and 13 were sent a curtailment.

**Cause.** That is valid CSV: the lines between the quotes are one value.

**Fix.** `QuotedRows` reads every row that spans lines again without its quotes. If two lines then have a value of the identifier's format in the identifier's column, every reader refuses the file and names the line.
The format is the punctuation, a digit, and either the length or the kind of the first character.

**Rejected.** Counting only separators. It would refuse `12 Elm St`, a line break and `Springfield, IL` in a list of two columns, which is documented to work.

**Cost.** Two searches for a line break in each cell, not measured. A real note whose second line starts like an identifier and a separator is refused.
Joined rows still pass if their identifiers have no digit, or if none has the format of the remaining row's identifier. Nothing distinguishes those from text.

**Test.** `CsvReaderTest.refusesAQuotedValueThatContainsRows`, whose five cases failed before, and `readsAQuotedValueWithSeparatorsAndLineBreaks`.

**Not verified.** An independent reader suspects that joined rows also pass if the remaining row has only a home, and they have only devices. `Building type: Medical` may now refuse a device file.

This check was [replaced](../declared-files.md#quotes).
