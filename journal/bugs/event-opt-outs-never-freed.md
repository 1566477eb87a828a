# Opt-outs for one event were never freed

**Found by** a review of the state that grows.

**How it shows.** An opt-out that names an event has no end, so each node of its region keeps it for good: 470 MB per million.

**Why no region may drop one.** That curtails a protected home unless the event can never run again, and a region cannot know that:

| Rule | Counterexample |
|---|---|
| When the event finishes in the region | An OpenADR event can be amended at any later time. The center then dispatches `ID-2`, which inherits the opt-outs of `ID`. A region cannot tell such an event from an operator's. |
| A fixed time after that | The protocol bounds neither that gap nor a postponement, which a cut-off region may have missed. |
| When the event is unknown in the region | A region without a share holds the opt-outs too, and can get a share of a replacement. |
| An end, set when the opt-out is added | Until the event begins, its start can be postponed without a limit. |

**Why the center's removal is no fix.** A region keeps each removed identifier for good, so that a late copy cannot revive it, and the center keeps the record for its audit log. The growth would be slower, and still unbounded.

**What it needs.** A final state of an event at the center, after which OpenADR refuses a continuation; one message per event that tells every region; and both in the recovery of a lost center or cell.
That changes both replicated state machines and refuses amendments that the documents allow today. Finished events grow at a similar rate, and would need the same state. We did not build it.

**Tests.** `RestrictionTest.freesOptOutOfAnEventThatFinishedAYearAgo` is expected to fail. `appliesOptOutOfAFinishedEventToAContinuationAfterAYear` gives its region the same history, and needs the opt-out.
So no rule within a region passes both.

**Fixed since.** An event now has a final state, and the center [tells every region to free its opt-outs](../sealed-events.md). `RestrictionTest.freesOptOutOfAnEventThatFinishedAYearAgo` passes with that message.
