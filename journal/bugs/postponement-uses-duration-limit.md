# A postponement used up the duration limit

**Found by** an independent test of the core, on real processes.

**Symptom.** With a limit of 60 s, an event of 50 s was postponed by 45 s after its selection. 2 of 34 devices were still curtailed 15 s after the new start.
Undoing a postponement subtracted it a second time.

**Cause.** A limit never followed a later begin, because a device may miss the amend and begin at the earlier one. An earlier begin shifted every limit by
the difference, wherever it counted from.

**Fix.** An event keeps its unstarted devices in cohorts, by the earliest begin of any command that they may hold. The waiver entry moves those that have
confirmed a postponement in time to the new begin's cohort, and reissues their command with the limit from there. They can then also be waived until
that begin. An earlier begin bounds each limit by the new begin plus the program's duration, instead of shifting it.

**Rejected.** Releasing the devices at a postponement, for the ordinary waiver. The next round would select others before the waiver, and a second
postponement after the original begin would have the same bug.

**Also found.** With postponements added, `ProgramUsagePropertyTest` failed in two more ways, both fixed:

- A higher priority took a device "without a break" from an event that was postponed after it had begun. The device rested 50 s instead of 150 s.
- A recount dated a device by an addition from which it was released before it began, if others had begun earlier. It then served 4 events under a limit of 3.

**Cost.** A second command for each postponed device with a duration limit. A device that is offline during the postponement keeps the earlier limit.

**Test.** `UsageWaiverTest.countsTheDurationLimitFromAPostponedBeginOnlyForTheDeviceThatConfirmedIt` and `keepsTheDurationLimitThroughAPostponementThatIsUndone`,
`TargetHoldTest.keepsItsDevicesForTheirWholeDurationLimitAfterAPostponement`, `ProgramUsageTest.takesNoDeviceWithoutItsRestFromAnEventThatWasPostponedAfterItBegan`.
The property test also passed 1,500 further seeds.
