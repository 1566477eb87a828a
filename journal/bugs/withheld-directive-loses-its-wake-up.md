# A charger got no command after a cancel and another event's takeover

**Found by** simulation seed 9300187. An event was cancelled with a ramp, and another took its charger 0.4 s later. The charger got neither state, and kept the cancelled event's profile for 68 s, until the second lease ended.

**Cause.** A connector withholds a curtailment until a read permits it, and then notifies the adapter. It noted that the adapter waits only when it started that read.
The second state cleared the note while the first read was still pending, so nothing set it again.

**Fix.** Every withheld directive sets the note, whether or not a read is pending.

**Test.** `ConnectorLinkTest.notifiesTheListenerOfADirectiveThatWasWithheldDuringAnEarlierRefresh`.
