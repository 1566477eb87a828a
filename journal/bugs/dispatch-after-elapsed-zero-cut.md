# A dispatch from "now" was cut once the previous interval of 0 had elapsed

**Found by** an independent test of [the earlier fix](standing-dispatch-from-now-cut.md). After 20 s of shed and 20 s of 0, a revision at 55 s asked for 70 s from "now". It was acknowledged, and shed 15 s.

**Cause.** "Now" moved only while the final interval of 0 still ran. Every test had an endless one.

**Fix.** It moves if the previous revision ends with 0 and has no shed left, whether or not that interval is over. After a revision that ends with a shed, a longer one is still a late extension.

**Test.** `StandingDispatchTest.shedsTheWholeDispatchAfterAFinalIntervalOfZeroHasElapsed`.
