# The guard on the target ignored the previewed capacity

**Found by** an independent test of a season. An event above twice its previewed capacity needed no `confirm`.

**Cause.** The guard took the shed just after the start.

**Fix.** The event stores the capacity that holds to its end, and the guard takes that. An OpenADR event keeps the old guard, because nobody can confirm it.

**Wrong guess.** A check before the commit hid the refusal for a cut-off region, whose capacity is missing.

**Tests.** `AmendGuardTest`.
