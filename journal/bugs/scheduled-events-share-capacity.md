# Scheduled events showed capacity that they would not have

**Found by** an independent review of dispatch, and a test on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| Two scheduled events of 1,200 devices showed no shortfall in a region of 2,000, until one had begun | Both left the same devices with a third event until their begin, and nothing recorded that | The leader keeps the devices that each round defers. The rounds of an event of no higher priority, which starts while that one runs, leave them out |
| An event on a fully used feeder showed 20 devices before its start, and had 10 | It counted on displacing them all, but the other event finished first. A new survey then held out half | The devices of an event that finishes before the begin count less that holdout, or not at all if the event has selected others |

**Rejected.** Committing the deferred devices, which would list them in every round before the begin.

**Cost.** For one round after a change of leader, the lower priority can count the devices again. A preview still does not foresee what other events will select.

**Test.** `TargetHoldTest.showsTheShortfallOfTwoScheduledEventsThatNeedTheSameBusyDevices` and `showsTheCapacityOfAFullyUsedFeederThatItHasAtItsStart`.
