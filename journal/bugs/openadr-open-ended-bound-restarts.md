# A replacement restarted `open_ended_duration`

**Found by** an independent test of the clients.

**How it showed.** With a bound of 60 s, a new priority after 30 s and then a new name moved the end by 30 s.

**Cause.** The bound counted from the start of the active dispatch event, which a replacement resets.

**Fix.** The link stores the time from which the bound counts, while the event is open-ended and has steps left. It costs one stored field.

**Test.** `AmendmentTest.keepsTheOpenEndedBoundThroughAReplacement`.
