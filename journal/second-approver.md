# A second approver

## Problem

One dispatcher's token started an event of 4,000 MW.

## Invariant

No revision that raises the sum of concurrent targets above the threshold enters the event table, unless its entry carries an approval by another principal, or an override. Regions learn only of that table.

## Options

| Option | Verdict |
|---|---|
| An event state `awaiting_approval` | Every reader of events must skip it, and a held amend needs a second copy of the event |
| A check in the HTTP handler | Two concurrent halves both pass |
| Store the prepared entry, and apply it later | Its quotes and its "now" are stale by then |
| **The state machine stores the request; an approval prepares it again** | Taken. The entry carries the threshold, so a changed setting cannot split the replicas |

The held request's outcome is stored as a decision under a derived key, which gives replays, and the copies in cells for a restore, without new code.
There is no Spin model, because every step is one entry of one log.

## Bypasses found while writing it

- Dispatchers may write OpenADR events, which cannot be held. Those are refused above the threshold.
- Short events with long restore windows overlap in the homes, but not in their targets' times. Windows and ramp-ins therefore count.
- An approved event could be extended or moved to other homes. Such an amend counts as a new event.
- An administrator can issue a token for an invented second person. Only the audit log shows that.

## Evidence

- 18 simulation seeds with 61 approvals and 5 restores of the center had no violation. With the test for a different person removed, 3 of 6 seeds failed.
- With three center processes and 500 devices, the leader was killed while a request was held. The devices' logs have no command of the event until 2.1 s after the second person started `event approve`.

## The default

The threshold has no default: any value would hold the automated dispatch of some upgraded deployment.
