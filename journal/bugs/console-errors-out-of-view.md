# The console's errors were out of view, or named nothing that the user could do

**Found by** an independent test of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An error, or "Create event…", was 100 to 400 px above the window | Preview is at the end of a long form | The page scrolls to the answer, and a tall dialog to its error |
| "The target of 1 MWE-4", "Precool_s needs a start" | Field names without a value, and exponents, were not rewritten | They are. The form checks its own combinations, and names the line of a step |
| A step after midnight was out of order; February 30 became March 2; a ramp-in without a start was ignored | | A time 12 hours or more before its predecessor is on the next day. The other two are refused |
| A preview that exceeded the event's own limit could not be confirmed | The center refuses it without `confirm` | Previews send `confirm`, and show the warning |
| A refused list named `--date-format` or `--mapping` | The dialog lacked the date format | It has that choice. The message lists the columns found, and names UTF-16 or a year of two digits |
| "The node did not answer" after the list was saved again | Chromium refuses to read a file that changed after it was chosen | The dialog says so, and asks for the file again. No script can reopen it. The import sends the reviewed bytes |
| Back discarded the file | | It returns to the form |
| Ten requests and overrides covered 515 of 657 px | One banner each | More than two collapse to a line. An override has its time |
| An ended request kept Approve; the author was not told of the wait | | Only Reject is offered. Previews have `approval_total_mw`, and the event's page says that it waits |
| An approver with the other kind of sign-in was told to give an override reason, without a field for it | Only the author got that field | The refusal adds it |
| At 1,366 px, Stop all moved to a second row with a long verdict | The top bar wrapped | The user's name shrinks instead |
| The end of a sign-in dropped an open dialog | The page reloaded | It asks for a token above the dialog, on an opaque backdrop |
| The sign-in page lacked its site, and lost single sign-on after one failed request | | It names the site, and asks until the center answers |
| `token revoke oidc-…` said "Unknown" | | It names the remedy at the provider |
| `#device` stayed on "Loading…" | The empty ID fetched the list | An address without its ID says so |

**Cost.** A revoked user's open dialog stays in the tab's memory until Back.

**Tests.** `ConsoleReviewTest`, `ConsoleRecordsTest`, `SignOnTest`, `CsvReaderTest`, `event-steps.test.js` and `text.test.js`.
