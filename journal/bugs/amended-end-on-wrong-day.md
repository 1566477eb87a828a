# `event amend --end 23:30` extended an overnight event by a day

**Found by** an independent test of the clients, by reading.

**How it showed.** For an event from 22:00 to 01:00, the new end was 23:30 of the next day. Only the guard for long events stopped it.

**Cause.** A time without a date took the date of the present end.

**Fix.** It takes the day before, if that is nearer to the present end and after the start.

**Cost.** None.

**Test.** `LocalTimesTest.takesAnEarlierEndOfAnOvernightEventOnTheDayOfItsStart`.
