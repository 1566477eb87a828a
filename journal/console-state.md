# Keeping the console's statements true

A trial of the console as a new user found 14 situations in which it stated something false or lost the operator's input. They had five causes.

| Cause | Example | Change |
|---|---|---|
| Dialogs and notices were rendered once | An amendment showed a target that a colleague had replaced; "pending" stayed after delivery | Dialogs render with the page, and a notice has an updater |
| A dialog owned the idempotency key | Lose the response, go back, dispatch again: two events | A `Submission` owns the key and the body, and is found by the form's values |
| Sums skipped absent regions | The cancel dialog counted a paused region's homes as 0 | `formatSum` gives a lower bound or a dash |
| A state was named from the newest revision alone | "Cancelled" during a ramp or a partition; "Whole fleet" without south | One `describeState`; the event records the regions that were left out |
| One comparison used `Date.now()` | A browser 6 hours slow showed no event | The monitor takes the node's clock, which is read again every 10 s |

## Which changes keep their key

Keeping every unanswered key was the first design, and is unsafe. A **Stop all** whose response was lost would be replayed by the next day's
**Stop all**, which would report "acknowledged" and cancel nothing. An old amendment's key fails likewise after a colleague's change.
Cancels and amendments are idempotent in themselves, so only a creation keeps its key beyond its dialog: an event until it stops, and an exemption
while its form is open. A reload loses the keys, so the confirmation also names a dispatched event with the same target and scope.

## Following an unknown outcome

| Option | Verdict |
|---|---|
| Replay until an answer arrives | Rejected. If the first request never arrived, the console would dispatch minutes later, after the operator had gone back. |
| Infer the outcome from each change's effect | Rejected. It needs a rule per change, and a colleague's equal change would pass for this one. |
| Look for the key among the newest 200 audit entries, then replay | Chosen. The replay of a committed request only reads its decision. |

## The chart

The chart took a stopped region for 0 from its last round on. A paused region's last round precedes its stop by the whole outage, during which its devices
were curtailed. The API has no time of the stop, so the time after a last round is now always unknown. That also marks the total as unknown after a local
cancel, which is right in any case: nothing measures that region's ramp and rebound.

## An old preview

Quoting again at the click would put a preview, which a busy node may refuse, in the path of an emergency. The times need no quote, so the browser computes them from the
node's clock, and the capacity is refreshed in the background.

## Found only in screenshots

The top bar said "Target holds" above a panel that said "Ramping up". A page that was opened before the monitor listed its event polled a second copy. Each event now has one resource.
