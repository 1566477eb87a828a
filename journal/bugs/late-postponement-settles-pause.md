# A late postponement settled the whole pause

**Found by** an independent test of client histories, from reading. A region that gets a postponement after the old start keeps that start. The devices' rebound in the pause was then subtracted
from their shed, and a pause of over 31 days left the event without a result.

**Cause.** The window is one period.

**Fix.** The whole intervals of a pause are excluded in both arms. We rejected starting the window after the pause, which would not pay what the devices shed before it.

**What remains.** That does happen if the window would exceed 31 days. A result has one window, and its arrays grow with it. Refusing such a postponement at the center would leave a grid operator's event at its old time,
and ending the event in the late region would lose that region's later shed. We tried a limit of 400 days. It pays that shed, but one page of 2,048 devices then allocated 341 MB for a pause of 40 days and 3,071 MB for one of 366, against 20 MB for a day, and each worker has a page.
One postponement could so exhaust a node that also serves commands, and we reverted it. Two windows per result were not attempted. `creditsTheShedBeforeAPauseOfMoreThanAMonth` is expected to fail.

**Tests.** `ResultParticipantsTest.settlesNoPauseOfAPostponementThatArrivesAfterTheStart` and `startsTheWindowAgainAfterAPauseOfMoreThanAMonth`.
