# The console lost track of an unanswered dispatch

**Found by** an independent test of the console, and by reading `console-state.md`. A repeated dispatch said "Acknowledged. In effect" for an event that had been cancelled.
Back looked like an abort, and the event then started. A reload discarded the idempotency key.

**Cause.** A replay returns the first decision, and nothing in it showed that the event had stopped. Only the notice followed an unknown outcome, and only among 200 audit entries. Keys were in memory.

**Fix.** The answer to a creation or amendment has `stopped_event_state`, and the dialog then offers a new event. `SubmissionRegistry` follows every unanswered request, a banner and Stop all name it,
and a creation's key is in the tab's session storage from before it is sent. The search of the audit log goes back to the time of the request.
We rejected discarding the key when the notice is dismissed, which would create the second event that the key prevents.

**Cost.** A tab polls the audit log for a request that never arrived, until the operator stops that.

Several tabs could also fill the browser's six connections to a node with polls, so that a cancel waited. Their reads now share four Web Locks, at the cost of slower polls in many tabs.

**Left.** Another tab does not share the key, and only warns of the duplicate.

**Tests.** `ConsoleStateTest.reportsARepeatedDispatchWhoseEventWasCancelledAndThenCreatesANewOne`, `keepsTheKeyOfAnUnansweredDispatchOverAReload`,
`leavesTwoConnectionsFreeForACancelWhateverTheNumberOfTabs` and `warnsOfADispatchThatIsOutstandingAfterItsDialogWasClosed`.
