# An empty cell acknowledged `cancel-all`

**Found by** an independent test of the operator's procedures.

Between `region init-cell` and `region rebuild`, `event cancel-all --site north` was acknowledged. The cell knew no event, so it cancelled none, and the
rebuild started the event again on 20 of 60 devices.

**Cause.** The region's own API refused changes only while `is_restored` was set. An empty cell, and one in the middle of its rebuild, lack the center's
state just as much.

**Fix.** Every local cancel and exemption needs a cell that may dispatch. Until then it gets status 503, with the advice to ask the center. No stored
format changes.

**Test.** `OperatorEndToEndTest.rebuildsALostCellUnderAHigherEpochWithItsExemptions` got 200 without the fix.
