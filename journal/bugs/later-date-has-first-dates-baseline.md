# An event's later dates had the baseline of its first

**Found by** an independent test of markets and payments.

**How it showed.** An event had steps on a Friday and the Saturday. Saturday's signed performance was -748, 0 and -1,376 Wh in the three markets, for a true 3,000. Day-matching results had the same fault.

**Cause.** The window spans all occurrences, and its baseline days and adjustment were those of its start.

**Fix.** A version's parameters list the `occurrences`. The verifier matches and adjusts those of each local date by themselves (`EventDay`), for results and markets alike. Baseline days precede the event's first date. An adjustment period that another date's rebound or another event reaches is not used. Splitting only the export would have left results wrong, and given markets their own rules again.

**Cost.** Method version 5; earlier versions have no `occurrences`, and audit as before. One occurrence that crosses midnight keeps the type of its start. `control_group` keeps one profile, which its controls scale in each interval.

**Test.** `MarketBaselineTest.selectsAndAdjustsTheBaselineOfEachDate` and `leavesALaterDateUnadjustedIfAnotherEventHasItsAdjustmentPeriod`.
