# A standing OpenADR event's later event escaped an operator's cancel or end, or left a region out

**Found by** an independent test of [standing events](../standing-events.md).

| How it showed | Cause | Fix |
|---|---|---|
| A center that had just started created `ID-2` although every region had cancelled, or without a cut-off region | It took a region that it had not asked yet for reachable, and had not merged its cancels | The next event waits until each region has answered and its actions are merged, or is cut off 10 minutes before the shed |
| A region acknowledged the cancel of `ID`, and `ID-2` shed on | Only the center knew the later events | The region adds its unfinished `ID-n` to the action that it proposes |
| After an upgrade, an amendment restarted an open-ended shed that an operator had ended | Links of version 5 have no requested end | It is derived from the start of the shed and `open_ended_duration` |

**Cost.** The next event waits for one status call. It never waits beyond the start of its shed, so a center that starts only then can still miss a region's cancel.

**Tests.** `StandingEventTest`: `createsNoLaterEventBeforeARegionHasAnswered` and `keepsAnOperatorsEndOfAnOpenEndedShedWhoseLinkHasNoRequestedEnd`. `LocalExemptionKeyTest.cancelsTheLaterEventsOfAnOpenAdrEventAndReplaysThatCancel`.
