# The preview of a narrower scope showed a share that the region did not get

**Found by** an independent test of amends.

**How it showed.** Above the approval threshold, with south cut off, the preview showed 0.072 MW in north and no shortfall. The amend left north at 0.036 MW.

**Cause.** The preview left out the deferral of increases, and `shares_mw` had the deferred part.

**Fix.** The preview defers the increases that would wait for an unreachable region, and reports them as its shortfall. `shares_mw` is what a region is told to shed, in the status too.

**Test.** `AmendGuardTest.previewsTheShareThatACutOffRegionKeepsAsAShortfall`.
