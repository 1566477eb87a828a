# A late postponement settled the whole pause

**Found by** an independent test of client histories, from reading. A region that gets a postponement after the old start keeps that start. The devices' rebound in the pause was then subtracted
from their shed, and a pause of over 31 days left the event without a result.

**Cause.** The window is one period.

**Fix.** The whole intervals of a pause are excluded in both arms. We rejected starting the window after the pause, which would not pay what the devices shed before it.

**What remains.** That does happen if the window would exceed 31 days.

**Tests.** `ResultParticipantsTest.settlesNoPauseOfAPostponementThatArrivesAfterTheStart` and `startsTheWindowAgainAfterAPauseOfMoreThanAMonth`.
