# A kept season credit ignored a backdated rate

**Found by** an independent test of the ledger.

**How it showed.** After `payment reconcile --overpayments keep`, a season's rate was corrected from $25 to $40. The homes with a kept credit got no adjustment, and the others got $15.

**Cause.** A kept credit was a fixed amount, and took precedence over that of the ledger's events.

**Fix.** The kept item stores the latest time at which a lost event can have started, and each run prices its credits at the rate of that time. Preferring a later event's credit was rejected: a rate that starts after the lost event would change the credit, and a home without a later event would get no adjustment.

**Cost.** The field `LedgerItem.kept_rate_millis`. Each run recomputes the seasons that have kept credits.

**What remains.** The lost event's start is unknown, so a rate that is backdated to between it and `--billed-to` applies to the credit. If a backdated rate renames the season, the credit stays in the old one.

**Tests.** `KeptSeasonCreditsTest.adjustsAKeptCreditToABackdatedRate` and the two after it.
