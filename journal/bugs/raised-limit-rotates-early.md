# A raised duration limit made a new leader replace devices early

**Found by** an independent review of the fix for inherited limits.

**Symptom.** A limit of 20 minutes was raised to a day after 10 minutes. The next leader replaced 105 of 200 devices within 30 s, and charged as many more.

**Cause.** The window for replacements was a quarter of the program's present limit, and so covered the whole of the device's own.

**Fix.** The window is a quarter of the time from the device's begin to its own limit.

**Cost.** Inherited limits have a shorter window, of at least 10 rounds as before.

**Test.** `TargetHoldTest.rotatesNoDeviceEarlyAfterARaisedDurationLimitAndAChangeOfLeader`.
