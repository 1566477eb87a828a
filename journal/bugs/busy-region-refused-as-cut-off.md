# A busy region caused a final refusal

**Found by** an independent review of the design. An event for two named regions was refused as "cut off" while one of them shed quotes, and the refusal was final for its key.

**Cause.** The create answered 503 for overload only if no region had quoted. Otherwise the busy region counted as unreachable.

**Fix.** It answers 503 whenever the request needs the busy region: named regions, feeders, substations or `expected_regions`. An event for all regions still goes on without it.

It costs nothing.

**Test.** `ReconciliationTest.acceptsTheReplayOfAnEventForTwoRegionsAfterOneWasOverloaded`, which failed before.
