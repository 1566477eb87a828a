# A rate for a program's name in another letter case paid nobody

**Found by** an independent test of the ledger.

**How it showed.** `program set Heating --usd-per-event 2` was acknowledged, and the devices of `heating` kept their old rate. A limit under that name protected no device either.

**Cause.** The command defines a program if the exact name is new.

**Fix.** Limits, rates and device files resolve a name to the stored one that differs only in case. That includes `default`, and a rate that precedes its program. A refusal would have left no way out if the first definition had the wrong case, since programs cannot be deleted.

**Cost.** Two new programs cannot differ only in case. Existing ones stay apart: an exact name wins, and a third spelling is refused.

**Test.** `DatedTermsTest.resolvesAProgramsNameInAnotherLetterCase`.
