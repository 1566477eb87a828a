# A region's `cancel-all` between two runs did not stop the later ones

**Found by** reading, and then reproduced with a real region state machine. South was cut off in a gap and acknowledged `cancel-all`. After the healing it started `ID-3`.

**Cause.** `cancel-all` names the region's unfinished events, and a successor inherits only a cancel that names a predecessor. In a gap there is none to name.

**Fix.** A successor carries `series_periods`, in which its OpenADR event has had steps left. A region cancels it on arrival if an operator's
`cancel-all` lies in one of them. The center learns of it from the delivery, and leaves the region out from then on. An amendment that restarts an ended event starts a new period.

**What failed.** The first fix carried only the start of the last period. `RandomRevisionsTest` failed in 5 of 60 seeds: a restart forgot a `cancel-all` from before the end,
in a region that had been sent no run since.

We rejected two other fixes. If the center decided when it merges the cancel, a run that is delivered before the merge would curtail. If each revision told the region
the end of the last step, a region that had missed an extension would not know of the runs to stop.

**Cost.** The two times come from two sites. A `cancel-all` just before an event's creation, within the clocks' skew, also stops that event's later runs in that region.
The cancel is in the region's audit log, so a cell that is rebuilt empty before the next run has reached it has lost it. So has one that is sent no run through 8 restarts. The cancel of a restore covers no later runs.

**Tests.** `AmendmentTest.startsNoLaterRunAfterARegionsCancelAllInAGap`, `keepsARegionsCancelAllWhenAnEndedEventIsRestarted` and `restartsAnEventThatHadEndedBeforeARegionsCancelAll`, `ReplacedEventTest` and `RandomRevisionsTest`.

**A regression.** An independent test of this fix moved an event from north to south, after a `cancel-all` in south that had selected nothing. South cancelled the
event on arrival, north was released, and the answer was 409 although the revision was stored. The periods applied to every region, in the scope or not.
A region that has been outside the scope now gets its own periods, without those times. A request that has stored a revision gets 503 in place of 409.
If the region was in the scope at its `cancel-all` and the center does not know of it yet, a move to that region alone still ends the event, as the cancel is final there.
Tests: `AmendmentTest.movesAnEventToARegionWhoseCancelAllWasOutsideTheScope` and `keepsACancelAllOfARegionInTheScopeWhenTheEventMovesThere`.
`RandomRevisionsTest` checks that a 409 leaves the document unchanged.
