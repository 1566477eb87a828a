# A rate's name defined a second program

**Found by** an independent test of the ledger, after f07d0254. No release has it.

**How it showed.** Commit 44df8a5a had a program `Summer` and a rate for `summer`. After the upgrade, `program set summer --max-events-per-season 3` created an empty program `summer`, and `Summer` kept its limit.

**Cause.** [An exact name wins](program-name-prefers-another-case.md), and limits took that rule from rates, although a name that has only a rate has no limits to change.

**Fix.** Limits go to the defined program, or to `default`, in any letter case. Only without one do the names of rates count.

**Cost.** A rate for `summer` still changes that exact rate, which pays nobody. Sending it to `Summer` would let a request that zeroes the unused rate stop the program's pay.

**Test.** `ProgramNamesTest.changesTheLimitsOfAProgramWhoseNameARateHasInAnotherLetterCase`.
