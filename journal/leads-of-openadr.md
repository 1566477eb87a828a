# Leads on OpenADR

Each suspicion that a test or a review left untried, and what came of it.

| Lead | Result |
|---|---|
| A region's `cancel-all` between two runs | Reproduced and [fixed](bugs/openadr-regional-cancel-all-between-runs.md). |
| An amendment to zero and back while a region is cut off | Reproduced and [fixed](bugs/openadr-replacement-doubles-share.md). |
| New targets while a region is cut off exceed the target | Reproduced and [fixed](bugs/openadr-replacement-doubles-share.md). A region that leaves the scope while it is cut off sheds on, as after any undelivered cancel. |
| A cut-off region keeps a share although the new scope has none of its devices | By design. No amend reaches it, so it sheds those watts meanwhile, and giving them to others would exceed the target. After the healing, `ShareRebalancer` moves the excess. |
| An unchecked clock that is ahead | Reproduced and [fixed](bugs/openadr-unchecked-clock.md). |
| `cancel-all` omits an event whose next run has been refused for over an hour | Fixed before. `OpenAdrTableTest.refusesAnOccurrenceThatWasPreparedBeforeAnOperatorsCancel` has a case of 5 hours. |
| An event that an operator cancelled stays in `GET /events?active=true` | Fixed before (`AmendmentTest.endsTheNextOccurrenceAtACancelOfTheFirstIdentifier`). Its own document is [fixed](bugs/openadr-operator-cancel-shown-in-effect.md) now. |
| The task `cancels` takes a 404 of a listed event for a deletion | Reproduced and [fixed](bugs/openadr-listed-event-cancelled.md). |
| Held capacity is counted for other devices, or twice; a target that moves is not guarded | Reproduced and [fixed](bugs/openadr-guard-counts-other-devices.md). |
| A report is posted twice | Reproduced, and [fixed](bugs/openadr-report-posted-twice.md) unless the server takes over 5 minutes or the center fails over. |
| `replaced_event_ids` is quadratic | [Fixed](bugs/openadr-replaced-ids-quadratic.md). |
| An event that is amended between two queries gets the union of its targets | [Fixed before](bugs/openadr-hidden-target-widens-scope.md): `TargetedReader.mergeTargets` merges only equal modification times. It has no test. |
| A poll takes requests in proportion to the granted targets | True, and open: a server shows only the targets that a query names, and a request line holds about 20. It delays new events and amendments. Cancels do not wait for it. |
| A move followed by a replacement restarts the duration limit | Fixed before (`ProgramUsageTest.keepsTheDurationLimitAndTheChargeOfAMovedDeviceThroughAReplacement`). |
| A season recount counts a replacement twice | Fixed before (`ProgramUsageTest.recountsAnEventAndItsReplacementAsOne`). |
| The next step undoes an operator's earlier end | Fixed since (`StandingEventTest.keepsAnOperatorsEarlierEndUntilTheRequestedOne`). |
| A start of `0001-01-01` without `duration`, over intervals with durations, means "now" | As the manual says. |
| After an operator's cancel, an identifier that is deleted and created again between two polls stays refused | As the manual says. A server that renews `createdDateTime` with an amendment looks the same, and the cancel must be final. `PollingTest.dispatchesAnIdentifierThatIsReusedBetweenTwoPollsAfterAnOperatorsCancel` is expected to fail. |
| An OpenADR secret of 0.1.0 is a `dispatcher` | True [until the secrets are rotated](bugs/openadr-secret-of-first-release.md). |
| A cut-off region follows no step | Fixed since (`AmendmentTest.followsAStepInACutOffRegion`). |

## The seeded test

`RandomRevisionsTest` sends random steps, starts, priorities, targets, deletions and cancels at the center and in the regions, served and polled, with partitions and failovers.
The regions are real state machines without devices. After each round it compares their targets with its own reading of the newest document, and finds any event that a
region started after a cancel. Once one region has cancelled, it only bounds the other's share. Its first 60 seeds found a defect in the new fix of `cancel-all`.
Of 200 seeds after its repair, 4 failed, because the test's failover kept the stopped node's gauge of refused events.
