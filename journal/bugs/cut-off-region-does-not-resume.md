# A cut-off region did not resume after a long gap

**Found by** reading the documents against the brief, which says that a cut-off region keeps running its events.

**Cause.** A resume needed a confirmation of the center that was at most 15 minutes old.

**Fix.** The confirmations are gone. The answer to a pending cancel names the region's own API.

**Cost.** A region that misses a cancel runs every later occurrence until it hears of it.

**Tests.** `EventStepsTest.resumesAfterALongGapWithoutTheCenter`, `ServerTest.resumesAfterALongGapInACutOffRegion` and `AmendedEventPropertyTest`.
