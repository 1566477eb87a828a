# A new scope took the share of the regions that could act

**Found by** an independent test of steps and load shaping. After a local cancel and a lower target, or after the peak step with one region cut off, a scope amend released every device of the other region.

**Cause.** Closed and cut-off shares, in watts of an older target, were subtracted from the new one. The status also counted a region with a share that it had not received.

**Fix.** The open regions divide their own scaled sum ([invariants](../amend-invariants.md)). The shortfall counts an undelivered share as the lowest that the region may follow, and a finished one as 0.

**Wrong guess.** Scaling a cut-off share up as well gave a raised target to the region that could not hear of it.

**Tests.** `AmendedEventPropertyTest` and `RandomRevisionsTest`, which had an exception for this case.
