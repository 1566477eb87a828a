# Shortening a shed from "now" just after its end shed again

**Found by** an independent test of [another fix](standing-dispatch-from-now-cut.md).

**How it showed.** A standing OpenADR event had a shed of 10 minutes from `0001-01-01`, and then 0 kW. An amendment to 8 minutes that arrived in minute 11 shed for 8 more.

**Cause.** "Now" moved for every revision of an event at 0 that did not repeat the past sheds exactly.

**Fix.** It also stays for a revision that has their values in their order, none of them later, and that was written within 5 minutes of their end.
The document alone cannot tell such an amendment from a shorter dispatch, so the time decides. Without that bound, next week's shorter dispatch would shed nothing.
A refusal was rejected: the document would not be stored, so a later retry or rename would shed.

**Cost.** A shorter dispatch from "now" with the same value, within those 5 minutes, sheds nothing unless a revision of 0 precedes it. A later shortening still sheds again, and an extension after the end runs for its whole duration.

**Tests.** In `StandingDispatchTest`, `keepsTheTimeOfNowInARevisionThatShortensAShedJustAfterItsEnd` and `runsOnlyTheShedThatAShorteningRevisionAppends` failed without the fix. `dispatchesAShorterShedThatIsLaterOrHasAnotherValue` covers the bounds.
