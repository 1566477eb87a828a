# Payment issues that were known only from reading

Each now has a unit test, which is expected to fail. They are worst first. One more [was fixed](bugs/market-counts-member-without-baseline.md). No fix of these was built.

| Issue | Result and true value | Test | Why no small fix is certain |
|---|---|---|---|
| ERCOT's ratio is one member's if all others lack the adjustment period | 5,464,196 Wh for 60,000 | `MarketBaselineTest.takesNoUnboundedRatioFromASingleMember` | [Fixed since](bugs/unbounded-ratio-of-few-members.md) |
| A lost run that no surviving region knows | Its number is used again | `RestoredLedgerTest.needsAReconciliationIfNoSurvivingRegionKnowsALostRun` | [No surviving copy shows it](bugs/restore-without-witness-pays-twice.md) |
| A backdated season | A kept credit of $25 is paid again | `KeptSeasonCreditsTest.movesAKeptCreditToABackdatedSeason` | The lost event may precede the new season's start |
| A rate that is backdated to after a lost event | $15 too much | `KeptSeasonCreditsTest.appliesNoRateThatStartsAfterTheLostEventToAKeptCredit` | An export does not say when the event started |
| Two overlapping events count a member that neither selects | Shares sum to 2 | `ResourceMembersTest.countsAnUnselectedMemberOnceInOverlappingEvents` | It needs a rule for events without a selection, and for their markets |
| Small groups select their own highest days in PJM | 200 Wh for 0, on a load of 12,400 | `MarketBaselineTest.selectsNoHigherDaysForSmallGroups` | Groups with different days have no common ranking |
| A long row in a briefly missed pause: after a postponement that a cancel ends, or shared with another event | 20 and 70 Wh for 120 | Two tests of `OverrunPaymentTest` | The first is [fixed since](bugs/long-row-in-final-pause.md). In the second, each event must know the other's pauses |
| A long row that spans a change of home | Shares sum to 0 | `ResourceMembersTest.countsALongRowThatSpansAChangeOfHomeOnce` | An exclusion outranks every share of a row |
| Missing readings in a partial curtailment | 171 Wh for 600 | `ProgramSplitTest.scalesADevicesShedIfItsMeasuredIntervalsAreUncurtailed` | A row does not say which intervals are missing |
| Events with different sources share a home | 1,700 Wh for 2,000 | `PremisesResultTest.dividesAHomeBetweenEventsWithDifferentSources` | One result would depend on another's source |
| An old release's event, and readings without statuses | 3 of 6 minutes | `RestatedCreditTest.creditsTheIntervalsAfterAMissedEmergencyWithoutStatuses` | [Nothing records the missed command](bugs/restatement-of-old-event-underpays.md) |
| A 15-minute row after an old release's sum | Repeated | `RevisionOrderTest.countsOrReportsAWholeRowThatIsNewerThanAPart` | [It looks like an older file](bugs/released-sum-hides-newer-part.md#cost) |

**Not reproduced.** An event that was postponed after its start, and then resumed, has two occurrences. Its long row in the pause is excluded correctly (`OverrunPaymentTest.settlesNoLongRowInABrieflyMissedPostponement`).
