# A spreadsheet cut a long identifier, and its home was not exempt

**Found by** the review of the fix for [second spellings](second-spelling-of-home.md), and reproduced in a test.

**How it showed.** A medical list with `10443720004567800` was acknowledged, and the enrolled home `10443720004567891` stayed dispatchable.

**Cause.** A spreadsheet keeps 15 digits and can print zeros for the rest. The result passed for a home that is not enrolled yet.

**Fix.** Folding these digits would merge consecutive premises, of which one in ten or a hundred ends in zeros. But a spreadsheet rounds a whole column. So a file is refused only if
no long integer of the column is intact, and one that is not enrolled is the rounded form of a known identifier.

**Cost.** A file whose only new long identifier really ends in zeros, beside an enrolled neighbor, needs a second row. The message says so.

**Not covered.** A registry that was itself loaded from a rounded file. A correct medical list then reports its homes as not enrolled.

**Test.** `ProtectiveImportTest.refusesLongIdentifiersThatASpreadsheetHasCutTo15Digits`.
