# The simulation's check of the rest between events had no case

**Found by** counting the cases of each check of the deterministic simulation.

**How it showed.** In seeds 1 to 100, no device with a rest began a second event.

**Cause.** Only an import of the column `program` gave a device a program with limits, for one or two devices at a time. The table of cases summed the history checker and the model of each promise, and omitted the other checks.

**Fix.** Every seventh seed enrolls its devices in a program with a rest. Each check has its own count, and `simulate` fails if one has no case in 200 or more seeds.
`history check` fails a promise without a case unless the requests and rounds give a reason, which it prints. The black-box test fails a final read that has no answer; most checks had skipped it.

**Cost.** None for the product.

**Tests.** `SimulationTest.fixedSeedsKeepEveryPromiseAndReachEveryRace` and `failsACheckWithoutCasesUnlessTheSeedsAreFew`, `MissingCasesTest`, and `test_fails_a_final_read_without_an_answer`.
