# An ordinary row of a medical list exempted another home, and refused later files

## How it showed

An independent test of the fix for [rows with two readings](ambiguous-row-of-a-medical-list.md) found three cases, each with an empty last column.

- `John Doe,"12 Main St, Boston, MA, 02134",1003,` also exempted the home `02134`. A later list and a device file with the home `2134` were then refused as a second spelling.
- `"Doe, John",0000001004,1003,` exempted the enrolled home 1004. With 1004 on the list too, the import exited with 3 and blamed a concurrent request.
- An ended row with a quoted name and an empty phone number was exempt without an end, and reported as expired too.

## Cause

Another reading counted whenever its value could be an identifier, whatever spoke for the quoted reading. And the guess was stored as any exemption is, so the spelling checks took it for a stated identifier.

## Fix

Invariants: a well-formed list protects the homes of its rows and no others, and stray quotes hide no home. Where the evidence does not separate the two, the home is protected and the line is reported. A guess refuses nothing.

`CandidateIdFilter` weighs the registry and the formats of the list's columns (`ColumnFormats`):

- If the quoted reading names an enrolled home, another value counts if it is enrolled in that exact spelling, or if both values fit the columns of the other reading.
- Rows of one shape are read alike, if the registry decides one for its quotes, none against them, and the displaced home fits no value of the next column.
- A number with leading zeros is no spelling of an enrolled home unless the list has such identifiers. A value of a width that no other row has needs more evidence.
- A date that would move into a column of notes stays the row's end.

No spelling check reads a guessed exemption, and an invalid guess is dropped. A line that stays in force is no longer in `expired_lines`.

| Option | Why not |
|---|---|
| Undo the further exemptions | `"Doe, 1001",1002,` loses 1001 again, or refuses valid lists |
| Ignore every other reading if the quoted home is enrolled | With dense numeric homes, an account often equals one, and stray quotes would then hide an enrolled home |
| Let a majority of rows decide a shape | With dense numeric homes, the majority is chance |
| Take any date for the end if the next column has none | It was [tried](stray-quotes-in-a-padded-list.md), and lost a home under an otherwise empty column `Certified` |

## Cost

An ordinary row still gets a reported further exemption if nothing separates its readings: a ZIP code or account that equals an enrolled home exactly, or has the width of the list's homes while the row's is not enrolled, and no other row decides the shape.
The same holds for the only row of a list if its home is not enrolled, and for an ended row before an almost empty column that is not named as notes.

The evidence can be wrong. A row with stray quotes and a surplus separator loses its home if the value after the quotes has a format that no other row has in its column, and also passes for a home: it is enrolled, or it alone has the width of the list's homes.
The first import after the home's enrollment protects it, unless the registry decides other rows of that shape for their quotes. Such a row is also skipped, and named as expired, if its note is a past date and no other note is a date.

Each cell of a list is scanned for its format. The time was not measured.

## Tests

The three properties of `OrdinaryListTest` failed before the fix, as did these of `ProtectiveImportTest`: `refusesNoListOrEnrollmentForTheSpellingOfAnotherReading`, `blamesNoConcurrentRequestForTheSpellingOfAnotherReading`,
`reportsNoLineAsExpiredThatAnotherReadingKeepsInForce` and `takesAZipCodeThatEqualsAHomeAsTheRegistryDecidesOtherRows`. `StrayQuotesTest` passes with its lists and checks unchanged.
`protectsALaterEnrolledHomeInStrayQuotesBeforeTheOnlyAccount` passed before, and is now expected to fail: its row has the shape of one with a ZIP code.
