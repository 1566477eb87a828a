# An unanswered dispatch blocked the next operator of a tab

**Found by** an independent test of the clients. An operator signed out before a dispatch was answered. The next one entered the same values, and got only **Retry**, status 422 and "outcome unknown".

**Cause.** The tab stored the idempotency key without its principal, and a node refuses a key from any other principal.

**Fix.** The storage is per principal. Clearing it at sign-out was rejected: a token that expires also signs out, and the same operator would then create a second event.

**Cost.** The next operator sees no banner for the other's request. As in another tab, the confirmation warns of a dispatched event with the same target and scope.

**Test.** `ConsoleStateTest.keepsAnUnansweredDispatchFromTheNextOperatorOfTheTab`.
