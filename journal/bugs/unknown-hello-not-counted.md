# No metric counted the hello of an unknown device

**Found by** an independent test of the change that answers such a hello with 5.03.

**Cause.** `messages_unauthorized` was incremented only with the final rejection, which that change replaced.

**Fix.** The temporary refusal increments it too.

**Test.** `CatchUpTest.answersAnUnknownDeviceWithATemporaryRefusalThatNamesTheCause`, which failed without the fix.
