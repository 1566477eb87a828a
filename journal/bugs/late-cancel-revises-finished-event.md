# A cancel of a finished event changed a later event's result

**Found by** an independent test of results. Event FIRST had finished, and its devices were rebounding when SECOND ran. A `cancel-all` then restated
SECOND from 3,517 Wh to 2,592 Wh, against a true 3,660, although no reading had changed.

**Cause.** The cancel appends a revision to FIRST, and `RegionEvent.wasFinishedBy` took the time of the last revision as the finish. FIRST became concurrent
with SECOND, so its rebounding devices left SECOND's control group and stayed in its treated arm. The live control group of a new leader used the same method.

**Fix.** The finish is the first finished revision. We kept the revision itself, because the center needs its number as the confirmation, and because
a fix in the read path also repairs the events that are already stored. It costs nothing.

**Test.** `ResultParticipantsTest.keepsTheFinishTimeThroughALaterCancel`.
