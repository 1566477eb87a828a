# One idle charger appended to the readings log without end

**Found by** an independent test of the connectors: 6.5 entries a second from a charger with over 128 gaps in its readings.

**Cause.** The cell keeps 256 registers and drops the oldest. The connector kept former stored registers among its samples, found their boundaries uncovered, and estimated them; the cell dropped them again.
A change after the release had already ended this case, by forgetting them whenever the set has exactly 256; we noticed only when the new test passed without our change.

**Fix.** `RegisterSeries` keeps the stored registers apart, and replaces them with each answer. It estimates no boundary up to one that the cell has not kept, so each estimate is sent once.

**Test.** `ScriptedChargerTest.estimatesNoRegisterThatTheCellHasDropped`, which fails with the released `RegisterSeries`.
