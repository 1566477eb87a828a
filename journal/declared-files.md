# Reading files by declaration

## The problem

The importers guessed. A column was a status if its name contained `enrolled`, so `Unenrolled=Y` was enrolled and `Paperless Enrolled=N` was refused.
Joined lines were rows only if their identifiers looked alike, so two stray quotes still dropped nine homes of a medical list. A readings file's quality and
channel were ignored, and three hours marked `Missing` became 3,000 Wh of shed. `F-1` and `F1` could not both be enrolled. Five fixes in turn had each refined a guess.

## Invariants

1. Only a whole name, a whole value or a mapping decides a meaning. A word list can only cause a question, so its false matches cost one line of a mapping.
2. An accepted file has no second reading with other rows. That is decided from separators and line breaks, never from what an identifier looks like.
3. An interval's stored energy is its net active energy, or absent. An estimate ranks below an actual value in whichever order they arrive.
4. A key names one file. Its import is logged as complete once, with its report, and after that the key changes nothing.

## Columns

| Option | Outcome |
|---|---|
| Require a mapping that names every column | Safe, but refuses every existing file with a note. Rejected. |
| Ask only about names that consist of known subjects, as `DR Opt Out` does | `SmartAC Enrolled=N` would pass silently. Rejected: a gap in that list drops a protection. |
| **Ask about every name with a suspicious word, unless it has a known unrelated one** | Taken. A gap in the second list only asks. |

The grammar of denials (`no life support`, `Medical: No`) is deleted, and such notes are now questioned. An unknown name is questioned whatever its values are, since
`OK to Curtail=N` is the protective one. A marked row passes once an exemption covers it. Otherwise the only remedy would be to ignore the column, and next month's new patient with it.

## Quotes

`StrayQuotesTest` inserts one quote at every position, and two at every pair of cell edges and a sample of other pairs, of 150 random lists: 104,964 readings, of which 81% are refused and none loses a home.
The first rule, "two of the lines each have enough separators", looked complete. The test found five counterexamples in turn:

| Counterexample | Rule |
|---|---|
| A swallowed row that itself has several lines | Count groups of lines, not lines |
| Quotes join two names of the header, above an empty last column | Such a header permits no extra empty cells |
| Quotes join a title and `device_id` | A name with the words `device id` is questioned |
| The quoted separator is a tab, which trimming hid | Look for it before trimming |
| Quotes move a past date into an empty `until` | A short row may have a quoted separator only in a final note |

Quotes that join two cells of a row with a surplus separator give a valid row, which only [the other rows or the registry](bugs/stray-quotes-with-surplus-separator.md) reveal.

## Identifiers

`exact` is separate from `exact_numbers`, because a utility with case-sensitive identifiers still opens its files in Excel. An exemption used to cover every enrolled spelling, which would exempt
the neighbor of an exact identifier. Deleting that would unprotect the duplicates that earlier releases enrolled, so the declaration is logged in the device's record instead.

## Readings

Dropping estimates would have needed no change to the store, but a utility settles on them until the actual value comes. They carry a marker, and a merge no longer drops an equal actual value as resent.
Netting the two channels of a whole file would need memory for each row. Only one device's consecutive rows are held, and a file whose order would separate a pair is refused.

## Keys

Keys derived for each row make a repetition safe for committed rows, but not for one that was skipped as in force and removed since. So the completion is logged too.
A replay is answered from it without parsing, since the file may no longer be valid after a move.

## Cost

The goal of less code was missed: the import code grew from 5,388 to 5,997 lines. Mappings, their storage, and the qualifiers of readings are new, and outweigh the deleted guesses.

That count's list of files was not kept. The following one has `client.csv`, the device, exemption and readings importers with their checks, routes, reports and commands, and `known-columns.yaml`; lines are those of `wc -l`.

| Commit | Lines | Added since the row above |
|---|---|---|
| f5ea7f3c | 5,109 | |
| 2c47ab47, the count of 5,997 | 5,729 | Mappings, keys and the qualifiers of readings |
| 44df8a5a | 6,204 | Parallel tokenizing, the columns of connectors, and hooks for premises meters |
| 1aaea3e5 | 6,221 | `CsvReader` is split into rows, `Column` and `NumberParser`, which costs 63 lines. Removed plumbing and repeated lookups save 46 |

The formats and importers of premises meters are a later feature, and have another 2,736 lines. The goal is still **missed**, by 1,112 lines.
We read every file for more to delete. No six lines occur twice, and sharing the three importers' permit took more lines than it saved.
What is left to delete is a feature: mappings, or the parallel parser, without which tokenizing is [most of the request thread's time](device-import.md). Neither would close the gap alone.

The hand-written splitter that fed parallel parsers was a second CSV tokenizer, and is deleted. The library now tokenizes on one thread, and only the checks of rows run in parallel.
A dry run of 1M rows, five times alternately on four cores of a heavily loaded machine, took 1.3-2.4 s before and 2.9-4.3 s after for devices, and 1.3-2.0 s and 2.9-3.5 s for readings.
Some allocations per row were removed after that, and their effect is not measured.
