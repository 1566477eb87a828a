# An operator's cancel did not end an OpenADR event

**Found by** independent tests of the connectors and of the clients.

**How it showed.** After an acknowledged cancel, `ID-2` curtailed devices. The operator had cancelled `ID` in its restore window before a
gap, or during the ramp of an amendment to zero, or had sent `cancel-all` while the center waited for the quote of the next run.

**Cause.** A cancel changed only dispatch events. The proposer inferred it from the active one, before a quote that takes up to 4 s.

**Fix.** From entry version 4 on, `OpenAdrTable.cancelEvents` cancels every unfinished dispatch event of the OpenADR event and the newest one,
marks the event as cancelled, drops its steps and raises its change count. So the state machine refuses whatever was prepared earlier.
`cancel-all` also selects an event that has only steps left. Following the replacements alone would not have ended the race with the quote.

**Cost.** The response to a cancel has no `event` when it covers several dispatch events.

**Tests.** `OpenAdrTableTest.refusesAnOccurrenceThatWasPreparedBeforeAnOperatorsCancel`, `AmendmentTest.endsTheNextOccurrenceAtACancelOfTheFirstIdentifier`
and `refusesAnAmendmentAfterACancelDuringTheRestoreWindow`. The simulation's model now expects a cancel at the center to cover every replacement.
