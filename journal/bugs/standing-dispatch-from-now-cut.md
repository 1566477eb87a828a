# A standing OpenADR event's dispatch from "now" shed nothing, or only a part

**Found by** an independent test of the clients.

**How it showed.** Each dispatch was a shed from `0001-01-01`, then 0 kW without an end. The second got 200 and shed nothing. A shed of 70 s that amended an event of 0, 60 s after its first revision, lasted 10 s.

**Cause.** "Now" moved only if all stored steps were 0 and the new sheds lay wholly in the past.

**Fix.** It moves whenever the stored revision is at 0 with no shed left, as of the time at which the new one was written. A revision that repeats the past sheds, and at most appends later ones, keeps it.

**Cost.** An amendment to 0 and back to a shed from "now" runs for its whole duration again. In 44df8a5a it ended at the first revision's end.
Shortening a shed from "now" just after it had ended [shed again](late-shortening-sheds-again.md), as a test of this fix showed.

**Test.** `StandingDispatchTest.shedsEachDispatchInEveryRegion`; `keepsTheTimeOfNowInARevisionThatRepeatsThePastSheds` covers the exception.
