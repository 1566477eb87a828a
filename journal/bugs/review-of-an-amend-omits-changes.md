# An amend's review omitted changes, and quoted the capacity for the old end

## How it showed

In an independent test of the console:

| Case | Cause | Fix |
|---|---|---|
| An approver saw no change when the restore window rose from 7 minutes to 3 hours | The review had no row for it | `compareTerms` adds the name, ramp-in and restore window if they change, and the hard end has its present value |
| A later start deleted the last step without a word | Only the new steps were shown | The review lists the removed and changed steps |
| Two held amends of one event coexisted, and approving the older withdrew the newer | Only an applied amend withdrew held ones | From version 7 on, a held one does so too |
| A new end was reviewed with 7.2 MW, and had 2.3 MW once confirmed | The preview returned the present plan | Each cell plans its running event to the requested end |
| A warning called the whole event's capacity "the capacity at the start" | The console rewrote the center's text for a guard that has since changed | The rewriting is deleted |

A new quote for the remainder was no option: it lacks the load that the event sheds. The preview uses a planner of its own, because a round may be using the event's index.

## Cost

That preview costs a cell what a new leader's first round does; it was not timed. If the end of a running event with steps changes, or before version 7, the capacity is unknown.

## Tests

`event-terms.test.js`, `ApprovalTest.withdrawsAHeldAmendForANewerOne` and `EventPlanTest.previewsTheCapacityOfARunningEventForAnotherEnd`. The last two fail without their fixes.
