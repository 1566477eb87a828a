# A center node with a fast clock acknowledged an amendment without effect

**Found by** reading, after [the same fault of `cancel-all`](cancel-all-on-fast-center-clock.md). With an unchecked clock 2 hours ahead, a reduction was answered with 200
and changed no dispatch event, and a polled deletion was ignored. With 15 minutes, the next step was applied early.

**Cause.** OpenADR decided by the node's own time which step is present and which event is over.

**Fix.** The present time is between the last checked entry's and the node's own. What is over follows from the first. A revision is taken if both give the same step and it needs
no new start time. Otherwise it gets 503 `unavailable`, and a poll tries it again. The node applies no step.

We rejected planning by the earlier time alone, which would deliver a step that is hours old, and date a replacement's start in the past.

**Cost.** After 9 minutes without any region, such a revision is no longer stored as `pending`; its client must repeat it. No region could have received it meanwhile through that node.

**Tests.** `AmendmentTest.acknowledgesNoAmendmentWithoutEffectByAnUncheckedClock` and `takesNoStepForOverByAnUncheckedClock`, and `PollingTest.followsADeletionByAnUncheckedClock`.
