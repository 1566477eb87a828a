# Scheduled events each got a feeder's whole limit

**Found by** an independent test of the core.

**How it showed.** Two events on one feeder, created 11 minutes ahead, previewed no excess and needed no confirmation. The true rebound was 1.71 MW against a limit of 1.13 MW.

**Cause.** Events divided a limit by their selected devices, and an event selects 5 minutes before it begins. Later steps and occurrences were missing in the same way.

**Fix.** `OverlappingReturns` adds the devices that another event is expected to select for a step that has not started: of its eligible devices, the fraction that the step is of its planned capacity. An event's later plans are quoted without its ID, so the planner passes the ID separately; otherwise the event would divide the limit with itself.

**Cost.** With feeder limits, a plan scans the scope of each event that has such a step and an overlapping return.

**Left.** The guard checks the new event against its own part only. If a longer window fits it into that part, it needs no confirmation, and the earlier event, whose window is fixed, shows any excess over its smaller part at its next round. An event that ends after another's hard end likewise carries the division alone.

**Tests.** In `FeederShareTest`, `dividesALimitBetweenScheduledEventsByTheirTargets`, `dividesALimitWithAnEventBeforeItsFirstRound` and `dividesALimitWithALaterOccurrence` failed without the fix. `quotesTheExcessThatAnEarlierEndCausesInAnotherEvent` is expected to fail.
