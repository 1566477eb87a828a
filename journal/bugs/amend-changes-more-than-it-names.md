# An amend changed more than it named

**Found by** independent tests of the console, of steps and of faults. An earlier end lengthened a shed by 45 minutes, a postponed event became flat, steps of an hour ago started tomorrow's event, a narrower scope added a left-out region, and the next OpenADR step undid an operator's earlier end.

**Cause.** Each was a special case: a new end deleted last steps of 0, a new start deleted the steps before it, the guard read only `start`, every region that quoted got a share, and an OpenADR event turned an end into a gap.

**Fix.** The special cases are gone ([invariants](../amend-invariants.md)). The guard reads the start that the steps give.

**Wrong guess.** The shifted steps were taken to give the new start. The property test found that they do not if all are 0.

**Cost.** To extend a shed that a last step of 0 ends, give steps.

**Tests.** `AmendedEventPropertyTest`, `EventAmendmentTest`, `AmendGuardTest` and `AmendmentTest.runsNoStepAfterAnOperatorsEarlierEnd`.
