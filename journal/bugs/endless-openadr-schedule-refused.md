# An endless OpenADR schedule with pauses was refused

**Found by** a test against the specification.

**How it showed.** A daily shed with the `duration` `P9999Y` got 400.

**Cause.** The planner listed all steps of a document at once. The refusal predates [standing events](../standing-events.md).

**Fix.** It lists two weeks and six cycles from the present event's start, and each later event lists them anew. The number of steps does not depend on the time, so a document that was accepted stays so.

**Cost.** A cycle with steps of about 10 minutes or less on average exceeds 2,016 steps, and is still refused.

**Tests.** `StandingEventTest.dispatchesAnEndlessScheduleWithPausesWeekByWeek` and `dispatchesAPolledEndlessScheduleThatBeganLongAgo`. The case in `StepPlannerTest` that expected the refusal now expects that of too many steps.
