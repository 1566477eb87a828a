# A rate for `default` changed the program `Default`

**Found by** an independent test of the ledger.

**How it showed.** Commit 44df8a5a had a program `Default` at $5 and a rate of $1 for `default`. After the upgrade, setting `default` to $2 changed `Default`.

**Cause.** A name was matched against the defined programs, in any letter case, before the names that have only a rate.

**Fix.** Programs, rates and `default` are one set, in which an exact name wins. The manual now says that an event's scope needs the exact name.

**Cost.** A third spelling of such a pair is refused.

**Test.** `ProgramNamesTest`.
