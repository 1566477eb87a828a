# A step before the end of a ramp-in was not shed

**Found by** an independent test of steps and load shaping. The amend was acknowledged, and 2 of 40 devices shed.

**Cause.** An event that had begun kept its start, and no step starts before it.

**Fix.** The start moves to the first step that sheds, and the ramp-in keeps its begin.

**Tests.** `AmendedEventPropertyTest`.
