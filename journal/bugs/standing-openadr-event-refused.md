# A standing OpenADR event got no dispatch

**Found by** a review of the change to steps.

**How it showed.** An amendment that shed after the event's end got 409, and so did sheds 8 days apart. Both had worked at f5ea7f3c. The list of active events also had one that every region had cancelled.

**Cause.** One OpenADR event was one event, of at most 7 days. The list read only the center's cancel.

**Fix.** [Later events](../standing-events.md). The list uses the same test for an operator's cancel as an amendment does.

**Cost.** Three fields of the stored link, and a scan of the unsealed OpenADR events each second on the leader.

**Tests.** `StandingEventTest`, and three cases of `AmendmentTest` that were expected to fail.
