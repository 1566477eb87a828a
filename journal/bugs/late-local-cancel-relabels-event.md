# A region's cancel of an ended event made the center show it as cancelled

**Found by** an independent test of dispatch.

**Cause.** The center's state asked only whether every region had cancelled, and not when.

**Fix.** After the hard end, the event is `cancelled` only if some region's ramp had ended by then. One whose requested ramp outlasted it shows as `ended`.

**Test.** `EventViewsTest.keepsAnEventEndedThatItsRegionCancelledAfterTheHardEnd`.
