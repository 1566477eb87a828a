# The capacity guard refused a postponement and a decrease

**Found by** an independent test of the connectors.

**How it showed.** An event that shed 150 of 200 heaters could not be postponed, and one that shed 95 after a gap could not be lowered to 80.
Both got 409, and the homes stayed curtailed.

**Cause.** A quote omits the devices that the earlier dispatch event holds, and every revision was guarded against that quote.

**Fix.** `StepGuards` guards only a highest step or a longest run that the revision raises. `SuccessorQuotes.addHeldCapacity` adds the earlier
event's shares to the quotes, so that an increase is judged against the whole capacity too. That is an estimate, and too high when the scope narrows.

**Cost.** A revision that only narrows the targets is not guarded.

**Tests.** `AmendmentTest.acceptsAPostponementOfAnEventThatHoldsTheCapacity` and `guardsOnlyAnIncreaseAfterAGap`.
