# A replay failed after an amend had added a region

**Found by** an independent test of steps and load shaping. Every replay of the creation got 500.

**Cause.** The progress looked up each present region in the decided revision.

**Fix.** It covers the regions of the decided revision.

**Tests.** `AmendedEventPropertyTest`.
