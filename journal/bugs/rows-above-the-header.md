# Rows above the header were skipped as titles

## How it showed

An independent test sorted a medical list in a spreadsheet. Four of six rows preceded the header, and the import acknowledged two exemptions. With the header `Home ID,Reason,,`, the row `h708,a,h709,b` lost a home too.

## Cause

Every line before the header was a title, in every CSV file, and nothing read the values of ignored columns.

## Fix

Invariant: a line or value that can name a home or device is read, declared as something else, or refused by its line number.

- `TitleLines` refuses a line above the header that has every required value, if its first one has the format of the rows, or has a digit outside a phrase. This needs no registry, so it covers readings, meters, weather, feeders, steps and the CLI's lists.
- `CheckedRows` refuses a value in an unnamed column that has the format of its row's identifier.
- `SkippedIdentifierCheck` looks up each title value, reason and undeclared value of a medical list in the registry.

| Option | Why not |
|---|---|
| Read those lines as rows | A title would become a home, and a guess again decides who is exempt |
| Refuse every title | Most exports have one |
| Refuse only enrolled identifiers | A list also protects homes that are enrolled later |
| Question every number that equals a home | Where homes are numbered from 1, every age and ZIP code does. So a number in a named column must have the width of the row's identifier |

## Cost

An account column whose values equal enrolled homes needs `ignore` in the mapping, and a title such as `2027` needs `header_line`.
A line above the header still passes for a title if its home is not enrolled, has a format that no row below has, and is a word or phrase.

## Tests

`RearrangedListTest` shuffles, sorts, pads and quotes 5,000 lists. It failed before the fix, as did `ProtectiveImportTest.refusesALineThatMayHideAHome` and `refusesADeviceFileWithARowAboveItsHeader`.

## An independent test of the fix

Of 32 lists and device files on a real cluster, five were acknowledged and left an enrolled home or device unprotected, and one ordinary list was refused.

| File | Fix |
|---|---|
| A device in the home column | Refused unless it is a number. It had only the warning for a home that is not enrolled |
| The reason `oxygen also at H-5` | Each word of a reason that has a digit is looked up |
| `--device-file` with a second column of devices, in two forms, or with stray quotes | The CLI has `AmbiguousRowCheck` too. It has no registry, so it refuses a value that differs from the row's identifier only in digits, and a column such as `Device ID 2` |
| A date alone above the header was refused | It is a title if no row has that format |

`--device-file` still ignores a number in a further column with an unrelated name. `HomesEndToEndTest.refusesAFileOfDevicesThatHidesOne`, `ProtectiveImportTest.acceptsADateAboveTheHeader` and three cases of `refusesALineThatMayHideAHome` failed without these fixes.

With all of these checks, a dry run of 200,000 rows against 300,000 devices takes 6.1 to 6.2 s, and 2.3 to 3.1 s on 0.3.0. Those are three runs each, one release after the other, on a busy machine.
