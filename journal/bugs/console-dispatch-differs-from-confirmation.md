# The console dispatched other regions and times than it confirmed

**Found by** an independent test of the console. A confirmation said "south left out", south returned, and 218 devices there were commanded. With a ramp-in of 30 minutes,
139 devices were curtailed 22 minutes before the only time that the confirmation showed.

**Cause.** The creation quoted the regions anew and had no precondition on them. No answer of the API contained the ramp-in.

**Fix.** A creation may name `expected_regions`, and the center refuses it if others quote. The console sends those on the screen, and after a refusal shows a new preview.
Previews and events have `ramp_in_s`. A confirmation shows the priority and the earliest curtailment, which without a ramp-in is up to 10 minutes before the start.
We rejected another preview just before sending, which leaves the same race, and naming the regions in the scope, which drops "left out" from the event's record.

**Cost.** A region that changes state during a confirmation costs one more click.

**Tests.** `ConsoleStateTest.asksAgainIfOtherRegionsWouldTakePartThanTheConfirmationShows` and `showsThatARampInCurtailsBeforeTheStart`.
