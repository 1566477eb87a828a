# A polled server's cancel was not followed

**Found by** independent tests of the connectors and of input documents. Homes stayed curtailed, or were curtailed again, in five ways.

| Cause | Fix | Test in `PollingTest` |
|---|---|---|
| A step during a slow poll changed the stored event, so every cancel and amendment was refused as a conflict | `PolledEvents.changeEvent` reads the event again. The revision, which steps leave alone, fences a deposed leader. | `followsAChangeAlthoughAStepBeginsDuringEveryPoll` |
| An event with steps left but no unfinished dispatch event was never asked for | Steps count as unfinished. A new leader also tries one poll before it schedules a run, which has no test. | `cancelsADeletedEventWhoseNextOccurrenceIsNotScheduledYet` |
| A list above 10,000 objects failed the whole poll | The limit is 64 Mi characters. While polls fail or are late, the task `cancels` asks for each unfinished event. | `readsAListOfMoreThanTenThousandResources`, `followsACancelWhileThePollFails` |
| A sum of durations overflowed, and the exception ended the poll | The sum saturates, and no exception of one document ends a poll | `dispatchesAnEventBehindOneWhoseDurationsOverflow` |
| A cancel needed the key `duration`, although `PT0S` is its default | It may be absent if the document has no other duration | `followsACancelThatOmitsTheDefaultDuration` |

The task `cancels` trusts a 404 only if the server then lists programs and repeats the 404, because a proxy without its backend can answer 404 to everything.

**Cost.** One more token, and one request per unfinished event and interval, while polls fail or are late.

**Left.** A poll takes requests in proportion to the granted targets, which delays new events and amendments, though not cancels.
