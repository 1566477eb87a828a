# A center node with a fast clock acknowledged `cancel-all` and cancelled nothing

**Found by** an independent test of the core. While the center was cut off, one of its nodes restarted with a clock 2 hours ahead. Its `cancel-all` was `acknowledged`, and after the healing 8 of 8 devices stayed curtailed.

**Cause.** `cancel-all` leaves out events that are an hour past their hard end, by the time of its entry. A center node checks that time against the regions, and this one had reached none.
The same time refused amends and timed exemptions as over, and skipped such rows of a medical list.

**Fix.** The proposer marks an entry whose time it could not check. Such an entry decides what is over by the time of the last checked entry. Audit records keep the node's own time.

We rejected two other fixes. Cancelling every event of the history would revise thousands of events. Slowing the whole clock to the last checked time would misdate the audit log after any restart in a partition.

**Cost.** In that state, `cancel-all` also lists events that ended since the last checked entry, and an amend of one is `pending` until its region refuses it. Reads still use the node's own time.

**Tests.** `CenterEventsTest.cancelsAllEventsThroughANodeWhoseUncheckedClockIsAhead` and `takesNothingForOverByAClockThatNoRegionHasChecked`.

## A regression

An independent test of this fix amended an event through a center that had restarted in a partition, with right clocks. A past end, and a new start of a running event, were accepted, because the lower bound was their present time.
An amend of a start or end now uses the node's own time again, so a fast clock can refuse one. `CenterEventsTest.refusesAnEndThatHasPassedByAnUncheckedClock` shows it.

A second independent test then extended a running event through a node whose clock was 2 h ahead, and got a final 409 "it has ended in every region". The node's own time had also been applied to the
present end. That is now compared with the lower bound, and a region refuses the amend if it really comes too late. Test: `CenterEventsTest.extendsARunningEventThatHasEndedOnlyByAnUncheckedClock`.

That node also listed no event as unfinished. The list now uses the lower bound (`UncheckedListTest`). The list of exemptions does not, since it would then show an ended exemption as protection whenever a center with right clocks restarts in a partition.

## What stayed open

An event's `state` follows the node's own clock. A node whose clock is a day ahead has the same log and clock reading as one that restarts correctly after a day
in a partition. With the lower bound, the second would show an ended event as active, and a running one as scheduled. That was rejected by reading, since a right clock is the common case.
A fix needs a state "unknown" in the API, the CLI and the console.

That has been fixed since, and `UncheckedListTest.showsAnEventAsActiveThatHasEndedOnlyByAnUncheckedClock` passes.
