# `cluster status --wait` fails before its timeout

**Found by** a test of the manual's procedures, on an overloaded machine.

**Symptom.** In a rolling restart, `cluster status --wait 300` exited with 1 after about 20 s, as an election began.

**Cause.** After the wait had found every node ready, the command asked them again, and reported that answer.

**Fix.** It reports the answers that ended the wait.

**Cost.** None.

**Test.** `StatusCommandTest`.
