# An earlier end that had already passed was not pushed

**Found by** an independent test of request histories, by reading, and reproduced in a test.

**How it showed.** An amend reached a region after the new end that it set. Online devices stayed curtailed until their next sync, up to 25 s later.

**Cause.** The amend gives them a curtailment that has expired, and the gateway did not push such a command.

**Fix.** It pushes it, as a sync reply always did.

**Cost.** Up to eight pushes to a device that has not confirmed a command when it expires.

**Test.** `PushTest.pushesAnAmendWhoseNewEndHasAlreadyPassed`.
