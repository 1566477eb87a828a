# A restored center took an event from a region that had ignored its amend

**Found by** the deterministic simulation, within 400 seeds of its model [comparing the ends of cancelled events](model-exceptions.md).

**How it showed.** North cancelled an event at its own API. An amend of the end was then acknowledged for south alone, and the center cancelled the event.
After a restore of the center, the event showed the end from before the amend. No device was affected.

**Cause.** The center's cancel raises a region's revision without bringing the amends that the region has ignored. `CenterRecovery.mergeEvent` copied the fields
from any region with the highest revision.

**Fix.** It takes the highest revision number, and the fields of the copy that had the highest revision before its cancel.

**Cost.** None.

**Test.** `RestoredEventTest`, whose case with north failed without the fix.
