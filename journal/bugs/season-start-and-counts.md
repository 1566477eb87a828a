# A changed season start erased counts, or reset none

**Found by** independent tests of dispatch, of the core and of request histories, on real processes.

**Symptoms.**

- Correcting a past season start to a later past date set every count to 0. 40 of 50 devices got a second event under a limit of one.
- Bringing a planned start forward to now reset no count. An emergency got 8 of 50 devices.
- A device that was removed or in transit at the season's start kept the old season's count.
- A device that joined a program after its season's start kept the counts of earlier seasons.

**Cause.** A season start was a signal to zero the counts of the owned devices, raised by comparing the new date with the previous one. The counts
had no dates.

**Fix.** From format version 4 on, the region remembers the start that its counts are of. When another one is reached, `SeasonCounter` counts the
events since then from their history. An event belongs to the season in which the device begins, so one that is selected just before midnight
is no longer free. An adoption resets the count of a device whose transfer or last release precedes the season, and a change of program counts again.

The first version dated a device by its first addition. `ProgramUsagePropertyTest` found a fourth event under a limit of three: the device had been
released before a scheduled begin, and added again after the season's start. That test runs random events, moves and season changes in two regions,
and compares limits and charges with what the devices really do. It passed 8,000 seeds once, and runs 300.

The recount also charged an OpenADR event once per replacement: an independent test saw counts of 2 after a change of priority. It now skips the devices
that a continued event has charged, as a round does (`ProgramUsageTest.recountsAnEventAndItsReplacementAsOne`).

**Cost.** A transfer record does not date its events. A device that moved in during the season keeps its whole count when the start is corrected,
unless its last release was before the new start.

**Tests.** `ProgramUsageTest.countsOnlyTheEventsAfterACorrectedSeasonStart`, `startsASeasonThatIsBroughtForward`,
`countsTheEventsOfADeviceThatChangesItsProgramFromTheNewSeasonStart`,
`resetsTheCountOfADeviceThatWasInNoRegionAtTheSeasonStart`, `countsAnEventThatWasSelectedBeforeTheSeasonInWhichItBegins` and
`keepsTheCountOfAnAdoptedDeviceThroughACorrectedSeasonStart`.
