# An amend's time after midnight was taken for today

**Found by** an independent test of dispatch.

**How it showed.** At 22:30, an event ran until 02:00. A step at `00:30` replaced the present target at once, without `--confirm`. `--end 00:30` for an event that ended at 23:50 was refused.

**Cause.** The CLI dated a first step today, and tried only the day before for an end.

**Fix.** Both take the neighboring day if today's time lies outside the event and that day's is nearer to it. A time that an event has on two days is refused if today's is over 12 hours ago.

**Tests.** `LocalTimesTest.extendsAnEventPastMidnight` and `datesTheFirstAmendedStepNearestToTheEvent`.
